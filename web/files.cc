#include "web/files.h"

namespace listcast::web {

std::span<const File> get_files() {
  static constexpr File kFiles[] = {
#include "web_files.inc"
  };
  return kFiles;
}

}  // namespace listcast::web
