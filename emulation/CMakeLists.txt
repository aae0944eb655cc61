listcast_add_library(emulation listcast_base absl::function_ref)

# The demo and the end-to-end tests load it beside the program.
add_library(link_emulator MODULE python/link_api.cc)
target_link_libraries(link_emulator PRIVATE listcast_emulation)
