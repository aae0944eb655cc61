#include "launch/node_command.h"

namespace listcast::launch {

bool has_data_directory(const std::string& kind) {
  return kind == "directory" || kind == "monitor";
}

io::SpawnOptions describe_command(const ClusterPaths& paths, const std::string& command,
                                  const std::string& log_name) {
  return {.arguments = {paths.program, command, "--cluster", paths.cluster_file, "--keys",
                        paths.keys_file},
          .log_file = paths.log_directory / (log_name + ".log")};
}

io::SpawnOptions describe_node(const ClusterPaths& paths, const NodeOptions& node) {
  io::SpawnOptions options = describe_command(paths, node.kind, node.name);
  std::vector<std::string>& arguments = options.arguments;
  // Process lists often show only the start of a command line.
  arguments.insert(arguments.begin() + 2, {"--name", node.name});
  if (has_data_directory(node.kind))
    arguments.insert(arguments.end(), {"--data-directory", node.data_directory});
  if (node.kind == "directory")
    arguments.insert(arguments.end(), {"--marker-scope", node.marker_scope});
  return options;
}

}  // namespace listcast::launch
