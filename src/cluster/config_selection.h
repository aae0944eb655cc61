// The rule by which a node combines the file that was copied to it with the directory's.
#pragma once

#include <memory>

#include "cluster/versioned_config.h"

namespace listcast::cluster {

using FilePointer = std::shared_ptr<const VersionedConfig>;

// Each may be null, but not both `installed` and `followed`.
struct NodeFiles {
  // The node's --cluster file.
  FilePointer installed;
  // If it names the same base as `installed`, their difference is what the directory has yet to
  // store.
  FilePointer merge_base;
  // The latest stored file that the node has taken.
  FilePointer followed;
};

struct Selection {
  enum class Source {
    // Nothing is stored, or the stored file has all that was installed.
    kSingleFile,
    // The stored file, with edits that it lacks.
    kMerge,
    // The installed file, because it cannot be merged and the stored one is wrong for this node.
    kUnmergedFile,
  };

  ClusterConfig config;
  Source source = Source::kSingleFile;
  // Replaces that of the NodeFiles.
  FilePointer merge_base;
  // Why `config` lacks some of the installed file. Empty if it lacks nothing.
  std::string refusal;
};

// `node_name` is empty for an operator's file.
Selection select_config(const NodeFiles& files, std::string_view node_name);

}  // namespace listcast::cluster
