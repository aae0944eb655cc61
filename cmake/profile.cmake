# Profile-guided and link-time optimization of a relay's data path, which `make optimized` uses. It
# saves about 4% of a relay's CPU time (journal/relay-cache-misses.md). It is off by default because
# it needs two builds and a training run. Turn it on for the programs that you deploy.
set(LISTCAST_PROFILE OFF CACHE STRING "OFF, generate or use")
if(LISTCAST_PROFILE STREQUAL "generate")
  set(profile_options -fprofile-generate)
  target_link_options(listcast_base INTERFACE -fprofile-generate)
elseif(LISTCAST_PROFILE STREQUAL "use")
  # Code that the training has not run, such as a client's, is optimized as without a profile.
  set(profile_options -fprofile-use -fprofile-partial-training -fprofile-correction -flto=auto
    -Wno-missing-profile -Wno-error)
elseif(LISTCAST_PROFILE)
  message(FATAL_ERROR "LISTCAST_PROFILE is ${LISTCAST_PROFILE}, expected OFF, generate or use")
endif()
foreach(name base crypto io link node relay telemetry wire)
  target_compile_options(listcast_${name} PRIVATE ${profile_options})
endforeach()
