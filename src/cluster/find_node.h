#pragma once

#include <string_view>
#include <vector>

namespace listcast::cluster {

// Returns the element of `nodes` (relays, directories, monitors or sites) named `name`, or null.
template <typename Node>
const Node* find_node(const std::vector<Node>& nodes, std::string_view name) {
  for (const Node& node : nodes) {
    if (node.name == name) return &node;
  }
  return nullptr;
}

}  // namespace listcast::cluster
