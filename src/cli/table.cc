#include "cli/table.h"

#include <fmt/format.h>

#include <algorithm>

namespace listcast::cli {
namespace {

// fmt pads by display width, which is at most the byte count.
size_t get_display_width(std::string_view text) {
  const size_t padding = fmt::formatted_size("{:<{}}", text, text.size()) - text.size();
  return text.size() - padding;
}

}  // namespace

std::string escape_text(std::string_view text) {
  std::string quoted = fmt::format("{:?}", text);
  // The quotes and escaped quotes or backslashes help only if something else was escaped.
  const auto syntax_count = std::ranges::count_if(
      text, [](char character) { return character == '"' || character == '\\'; });
  return quoted.size() == text.size() + syntax_count + 2 ? std::string(text) : quoted;
}

std::string format_table(const std::vector<TableRow>& rows) {
  std::vector<TableRow> escaped_rows = rows;
  std::vector<size_t> widths;
  for (TableRow& row : escaped_rows) {
    widths.resize(std::max(widths.size(), row.size()));
    for (size_t column = 0; column < row.size(); ++column) {
      row[column] = escape_text(row[column]);
      widths[column] = std::max(widths[column], get_display_width(row[column]));
    }
  }
  std::string text;
  for (const TableRow& row : escaped_rows) {
    std::string line;
    for (size_t column = 0; column < row.size(); ++column) {
      line += fmt::format("{:<{}}  ", row[column], widths[column]);
    }
    line.erase(line.find_last_not_of(' ') + 1);
    text.append(line).push_back('\n');
  }
  return text;
}

}  // namespace listcast::cli
