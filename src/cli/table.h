#pragma once

#include <string>
#include <string_view>
#include <vector>

namespace listcast::cli {

using TableRow = std::vector<std::string>;

// Returns `text` with control characters escaped, so that users' text cannot drive a terminal.
std::string escape_text(std::string_view text);

// Returns one line per row, with escaped cells in aligned columns. The first row is the header.
std::string format_table(const std::vector<TableRow>& rows);

}  // namespace listcast::cli
