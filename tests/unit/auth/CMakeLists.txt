listcast_add_unit_test(auth listcast_auth absl::strings)
