listcast_add_library(emulation listcast_base absl::function_ref)
