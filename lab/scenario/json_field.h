// A JSON value with its path in the scenario file, so that every error names the key.
#pragma once

#include <initializer_list>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

namespace listcast::lab {

// Every accessor throws ScenarioError when the value has another type or is out of range.
class JsonField {
 public:
  static constexpr double kMaxNumber = 1e15;
  static constexpr uint64_t kMaxInteger = 100'000'000;

  JsonField(const nlohmann::json& value, std::string path)
      : value_(&value), path_(std::move(path)) {}

  [[noreturn]] void throw_error(std::string_view reason) const;

  // Requires an object that has no other keys.
  void check_keys(std::span<const std::string_view> keys) const;
  void check_keys(std::initializer_list<std::string_view> keys) const {
    check_keys(std::span(keys.begin(), keys.size()));
  }

  JsonField operator[](std::string_view key) const;
  // A null value counts as absent.
  std::optional<JsonField> find_key(std::string_view key) const;
  std::vector<std::pair<std::string, JsonField>> get_entries() const;
  std::vector<JsonField> get_elements() const;
  // The elements of the array at `key`: none if it is absent, and the value itself if it is not an
  // array.
  std::vector<JsonField> get_list(std::string_view key) const;

  bool is_string() const;
  std::string get_string() const;
  double get_number(double min = 0, double max = kMaxNumber) const;
  double get_positive_number(double max = kMaxNumber) const;
  uint64_t get_integer(uint64_t min = 0, uint64_t max = kMaxInteger) const;

  // These return the default when `key` is absent.
  bool get_flag(std::string_view key) const;
  std::string get_string_or_empty(std::string_view key) const;
  double get_number_or(std::string_view key, double fallback, double min = 0,
                       double max = kMaxNumber) const;
  std::optional<size_t> find_integer(std::string_view key, uint64_t min = 0,
                                     uint64_t max = kMaxInteger) const;

  // The index of `name` in `names`.
  size_t find_name(std::string_view name, std::span<const std::string_view> names) const;

  template <typename Enum>
  Enum get_choice(std::span<const std::string_view> names) const {
    return static_cast<Enum>(find_name(get_string(), names));
  }

  // The index of the item of that name.
  template <typename Item>
  size_t find_item(std::string_view name, const std::vector<Item>& items) const {
    std::vector<std::string_view> names;
    names.reserve(items.size());
    for (const Item& item : items) names.push_back(item.name);
    return find_name(name, names);
  }

  template <typename Item>
  size_t get_index(const std::vector<Item>& items) const {
    return find_item(get_string(), items);
  }

  template <typename Item>
  std::optional<size_t> find_index(std::string_view key, const std::vector<Item>& items) const {
    const auto field = find_key(key);
    return field ? std::optional(field->get_index(items)) : std::nullopt;
  }

  template <typename Item>
  std::vector<size_t> get_indexes(std::string_view key, const std::vector<Item>& items) const {
    std::vector<size_t> indexes;
    for (const JsonField& element : get_list(key)) indexes.push_back(element.get_index(items));
    return indexes;
  }

 private:
  [[noreturn]] void throw_type_error(std::string_view expected) const;
  std::string get_child_path(std::string_view key) const;

  const nlohmann::json* value_;
  std::string path_;
};

}  // namespace listcast::lab
