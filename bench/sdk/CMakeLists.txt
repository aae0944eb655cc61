add_executable(sdk_participant participant.cc)
target_link_libraries(sdk_participant PRIVATE Listcast::listcast fmt::fmt Threads::Threads)
