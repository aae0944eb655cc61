#include "bench/peer/private_network.h"

#include <fmt/core.h>
#include <sched.h>

#include "base/socket_address.h"
#include "io/child_process.h"

namespace listcast::bench {

void enter_private_network() {
  io::check_system_call(unshare(CLONE_NEWNET), "create a network namespace, which needs root");
  const std::string script = fmt::format(
      "ip link set lo mtu 1500 up; ip link add {0} type veth peer name {0}-peer; "
      "ip address add {1}/24 dev {0}; ip link set {0} up; ip link set {0}-peer up",
      kPrivateInterface, SocketAddress::from_ipv4(kPrivateAddress, 0).get_host());
  if (io::ChildProcess({.arguments = {"/bin/sh", "-ec", script}}).wait_for_exit(30s) != 0) {
    throw std::runtime_error("the network namespace's setup has failed: " + script);
  }
}

}  // namespace listcast::bench
