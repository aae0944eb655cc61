#include "gateway/json_text.h"

#include <boost/json/basic_parser_impl.hpp>
#include <boost/json/src.hpp>
#include <nlohmann/json.hpp>

namespace listcast::gateway {
namespace {

using boost::json::error_code;
using nlohmann::json;
using Part = boost::json::string_view;

// The parser is recursive. The protocol's own messages have a depth of 4.
constexpr size_t kMaxDepth = 128;

// The handler of a boost::json::basic_parser, which prescribes its public names.
class ValueBuilder {
 public:
  // NOLINTBEGIN(readability-identifier-naming)
  static constexpr size_t max_array_size = SIZE_MAX;
  static constexpr size_t max_object_size = SIZE_MAX;
  static constexpr size_t max_key_size = SIZE_MAX;
  static constexpr size_t max_string_size = SIZE_MAX;
  // NOLINTEND(readability-identifier-naming)

  ValueBuilder(json& root, size_t max_element_count)
      : root_(root), remaining_count_(max_element_count) {}

  static bool on_document_begin(error_code&) { return true; }
  static bool on_document_end(error_code&) { return true; }
  static bool on_comment_part(Part, error_code&) { return true; }
  static bool on_comment(Part, error_code&) { return true; }
  static bool on_number_part(Part, error_code&) { return true; }

  bool on_array_begin(error_code&) { return add_value(json::array()); }
  bool on_array_end(size_t, error_code&) { return close_container(); }
  bool on_object_begin(error_code&) { return add_value(json::object()); }
  bool on_object_end(size_t, error_code&) { return close_container(); }
  bool on_key_part(Part part, size_t, error_code&) { return append_text(part); }
  bool on_key(Part part, size_t, error_code&) {
    count_element();
    key_ = take_text(part);
    return true;
  }
  bool on_string_part(Part part, size_t, error_code&) { return append_text(part); }
  bool on_string(Part part, size_t, error_code&) { return add_value(take_text(part)); }
  bool on_int64(int64_t value, Part, error_code&) {
    return add_value(value < 0 ? json(value) : json(static_cast<uint64_t>(value)));
  }
  bool on_uint64(uint64_t value, Part, error_code&) { return add_value(value); }
  bool on_double(double value, Part, error_code&) { return add_value(value); }
  bool on_bool(bool value, error_code&) { return add_value(value); }
  bool on_null(error_code&) { return add_value(nullptr); }

 private:
  void count_element() {
    if (remaining_count_-- == 0) throw std::length_error("the JSON text has too many elements");
  }

  bool append_text(Part part) {
    text_.append(part);
    return true;
  }

  std::string take_text(Part last_part) {
    append_text(last_part);
    return std::exchange(text_, {});
  }

  bool add_value(json value) {
    count_element();
    json* parent = containers_.empty() ? nullptr : containers_.back();
    json& slot = parent == nullptr    ? root_
                 : parent->is_array() ? parent->emplace_back()
                                      : (*parent)[key_];
    slot = std::move(value);
    if (slot.is_structured()) containers_.push_back(&slot);
    return true;
  }

  bool close_container() {
    count_element();
    containers_.pop_back();
    return true;
  }

  json& root_;
  size_t remaining_count_;
  // The open ones, the outermost first.
  std::vector<json*> containers_;
  std::string key_;
  // The parts of the current key or string.
  std::string text_;
};

}  // namespace

json parse_json(std::string_view text, size_t max_element_count) {
  json root;
  boost::json::parse_options options;
  options.max_depth = kMaxDepth;
  boost::json::basic_parser<ValueBuilder> parser(options, root, max_element_count);
  error_code error;
  const size_t size = parser.write_some(/*more=*/false, text.data(), text.size(), error);
  if (error || size < text.size()) root = json::value_t::discarded;
  return root;
}

std::string quote_json_string(std::string_view text) {
  return boost::json::serialize(Part(text));
}

}  // namespace listcast::gateway
