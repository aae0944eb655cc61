#include "cluster/toml_table.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <sodium.h>

#include <algorithm>
#include <sstream>

#include "cluster/text_file.h"

namespace listcast::cluster {
namespace {

// Bounds the depth of dotted keys, through which the TOML library recurses without a limit.
constexpr size_t kMaxLineSize = 4096;

void check_size_limits(std::string_view text, std::string_view source_name) {
  if (text.size() > kMaxFileSize) {
    throw ConfigError(fmt::format("{}: the file exceeds {} bytes", source_name, kMaxFileSize));
  }
  size_t line_number = 0;
  for (const auto line : absl::StrSplit(absl::string_view(text.data(), text.size()), '\n')) {
    ++line_number;
    if (line.size() <= kMaxLineSize) continue;
    throw ConfigError(
        fmt::format("{}:{}: the line exceeds {} bytes", source_name, line_number, kMaxLineSize));
  }
}

// Returns ":<line>" for the key at `path`, or for the table that lacks it.
std::string format_line_suffix(const toml::table& root, std::string_view path) {
  while (true) {
    if (const toml::node* node = root.at_path(path).node()) {
      return fmt::format(":{}", node->source().begin.line);
    }
    const size_t separator = path.rfind('.');
    if (separator == std::string_view::npos) return "";
    path = path.substr(0, separator);
  }
}

// Names what an editor or a copy from a web page may have put into a line that is invalid TOML.
std::string_view describe_line_fault(std::string_view text, size_t line_number) {
  if (text.starts_with("\xff\xfe") || text.starts_with("\xfe\xff")) {
    return " (the file is UTF-16; save it as UTF-8)";
  }
  const std::vector<std::string> lines = absl::StrSplit(std::string(text), '\n');
  const std::string_view line = lines[std::clamp<size_t>(line_number, 1, lines.size()) - 1];
  if (line.starts_with("```")) return " (remove this Markdown fence)";
  if (line.substr(0, line.size() - 1).find('\r') != std::string_view::npos) {
    return " (a line ends with CR alone; use LF or CRLF)";
  }
  if (std::ranges::all_of(line, absl::ascii_isascii)) return "";
  return " (the line has a character outside ASCII, such as a no-break space or a curly quote; "
         "expected UTF-8 text)";
}

std::string describe_value(const toml::node& node, bool is_secret) {
  std::ostringstream text;
  if (is_secret || !node.is_value()) {
    text << "a value of type " << node.type();
  } else if (node.is_string()) {
    text << quote_string(node.ref<std::string>());
  } else {
    text << toml::node_view(node);
  }
  return text.str();
}

}  // namespace

void TableReader::read_document(std::string_view text, std::string_view source_name, bool is_secret,
                                const Visitor& visit) {
  check_size_limits(text, source_name);
  toml::table root;
  try {
    root = toml::parse(text);
    TableReader reader(root, "", is_secret);
    visit(reader);
  } catch (const toml::parse_error& error) {
    // The library's description can quote the input.
    throw ConfigError(fmt::format("{}:{}:{}: invalid TOML{}{}", source_name,
                                  error.source().begin.line, error.source().begin.column,
                                  describe_line_fault(text, error.source().begin.line),
                                  is_secret ? "" : fmt::format(": {}", error.description())));
  } catch (const KeyError& error) {
    throw ConfigError(fmt::format("{}{}: {}", source_name,
                                  format_line_suffix(root, error.get_key_path()), error.what()));
  }
}

void TableReader::allow_keys(const KeyNames& names) const {
  for (const auto& [key, value] : table_) {
    if (std::ranges::find(names, key.str()) != names.end()) continue;
    const std::string quoted = quote_string(key.str());
    throw KeyError(get_key_path(quoted.substr(1, quoted.size() - 2)),
                   fmt::format("unknown key; the keys here are {}", fmt::join(names, ", ")));
  }
}

void TableReader::check_version() const {
  const auto version = read_integer<uint32_t>("version");
  if (version == kFileVersion) return;
  throw KeyError("version", fmt::format("version {} is not supported; this build reads version {}",
                                        version, kFileVersion));
}

std::string TableReader::read_string(std::string_view key) const {
  const toml::node& node = get_node(key);
  if (!node.is_string()) reject_value(key, "a string in quotes");
  return node.ref<std::string>();
}

std::string TableReader::read_string(std::string_view key, std::string_view fallback) const {
  return has_key(key) ? read_string(key) : std::string(fallback);
}

bool TableReader::read_boolean(std::string_view key, bool fallback) const {
  if (!has_key(key)) return fallback;
  if (!get_node(key).is_boolean()) reject_value(key, "true or false");
  return get_node(key).ref<bool>();
}

double TableReader::read_number(std::string_view key, double fallback, double maximum) const {
  if (!has_key(key)) return fallback;
  const double value = get_node(key).value_or(-1.0);
  if (!(value >= 0 && value <= maximum)) {
    reject_value(key, fmt::format("a number from 0 to {}{}", maximum,
                                  get_node(key).is_string() ? " without quotes" : ""));
  }
  return value;
}

std::string TableReader::read_text_secret(std::string_view key) const {
  // RFC 7518 section 3.2 requires an HS256 key at least as long as the hash.
  constexpr size_t kMinSize = 32;
  std::string secret = read_string(key);
  const auto is_visible = [](char character) { return character > ' ' && character <= '~'; };
  if (secret.size() < kMinSize || !std::ranges::all_of(secret, is_visible))
    reject_value(key, fmt::format("at least {} printable ASCII characters and no space", kMinSize));
  return secret;
}

Key TableReader::read_key(std::string_view key) const {
  const std::string digits = read_string(key);
  Key value{};
  if (digits.size() != 2 * value.size() ||
      sodium_hex2bin(value.data(), value.size(), digits.data(), digits.size(), nullptr, nullptr,
                     nullptr) != 0) {
    reject_value(key, "64 hexadecimal digits");
  }
  return value;
}

SocketAddress TableReader::read_address(std::string_view key) const {
  const std::optional<SocketAddress> address = SocketAddress::parse(read_string(key));
  if (address) return *address;
  reject_value(key, R"(an IP address and port such as "192.0.2.1:7000" or "[2001:db8::1]:7000")");
}

std::vector<std::string> TableReader::read_strings(std::string_view key) const {
  std::vector<std::string> strings;
  if (!has_key(key)) return strings;
  const toml::array* array = get_node(key).as_array();
  if (array == nullptr || !(array->empty() || array->is_homogeneous<std::string>())) {
    reject_value(key, "an array of strings");
  }
  for (const toml::node& element : *array) strings.push_back(element.ref<std::string>());
  return strings;
}

void TableReader::visit_table(std::string_view key, const Visitor& visit) const {
  if (!has_key(key)) return;
  const toml::table* table = get_node(key).as_table();
  if (table == nullptr) reject_value(key, fmt::format("one [{}] table", key));
  TableReader reader(*table, get_key_path(key), is_secret_);
  visit(reader);
}

void TableReader::visit_tables(std::string_view key, const Visitor& visit) const {
  if (!has_key(key)) return;
  const toml::array* array = get_node(key).as_array();
  if (array == nullptr || !(array->empty() || array->is_array_of_tables())) {
    reject_value(key, fmt::format("[[{}]] tables", key));
  }
  for (size_t index = 0; index < array->size(); ++index) {
    TableReader reader(*(*array)[index].as_table(), fmt::format("{}[{}]", get_key_path(key), index),
                       is_secret_);
    visit(reader);
  }
}

std::string TableReader::get_key_path(std::string_view key) const {
  return path_.empty() ? std::string(key) : fmt::format("{}.{}", path_, key);
}

void TableReader::reject_value(std::string_view key, std::string_view expected) const {
  throw KeyError(get_key_path(key), fmt::format("expected {}, found {}", expected,
                                                describe_value(get_node(key), is_secret_)));
}

const toml::node& TableReader::get_node(std::string_view key) const {
  const toml::node* node = table_.get(key);
  if (node == nullptr) throw KeyError(get_key_path(key), "required key is missing");
  return *node;
}

int64_t TableReader::read_bounded_integer(std::string_view key, int64_t maximum) const {
  const std::optional<int64_t> value = get_node(key).value_exact<int64_t>();
  if (!value) {
    reject_value(key, get_node(key).is_string() ? "an integer without quotes" : "an integer");
  }
  if (*value < 0) reject_value(key, "an integer that is not negative");
  if (*value > maximum) reject_value(key, "a smaller integer");
  return *value;
}

std::string quote_string(std::string_view text) {
  std::ostringstream quoted;
  const toml::value<std::string> value{std::string(text)};
  quoted << toml::toml_formatter(value, toml::format_flags::none);
  return quoted.str();
}

std::string quote_key(const Key& key) {
  return fmt::format("\"{:02x}\"", fmt::join(key, ""));
}

}  // namespace listcast::cluster
