listcast_add_library(client RECURSIVE listcast_auth listcast_link listcast_membership
  listcast_telemetry listcast_topology listcast_wire absl::inlined_vector fmt::fmt)
