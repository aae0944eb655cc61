#pragma once

#include <array>
#include <string_view>

#include "cluster/cluster_keys.h"

namespace listcast::cluster {

inline constexpr std::array<std::string_view, 6> kKeyListNames = {
    "token", "ticket", "relay_link", "directory_link", "directory", "admin"};

// Calls visit(name, list...) for each key list, with that list of every ClusterKeys in `keys`.
template <typename Visitor, typename... Keys>
void visit_key_lists(const Visitor& visit, Keys&... keys) {
  visit(kKeyListNames[0], keys.token...);
  visit(kKeyListNames[1], keys.ticket...);
  visit(kKeyListNames[2], keys.relay_link...);
  visit(kKeyListNames[3], keys.directory_link...);
  visit(kKeyListNames[4], keys.directory...);
  visit(kKeyListNames[5], keys.admin...);
}

}  // namespace listcast::cluster
