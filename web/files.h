#pragma once

#include <span>
#include <string_view>

namespace listcast::web {

struct File {
  std::string_view path;
  std::string_view content_type;
  std::string_view content;
};

// The meeting page and the browser client, as compiled into the program.
std::span<const File> get_files();

}  // namespace listcast::web
