#include "lab/scenario/json_field.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <nlohmann/json.hpp>

#include "lab/scenario/scenario.h"

namespace listcast::lab {

void JsonField::throw_error(std::string_view reason) const {
  throw ScenarioError(fmt::format("{}: {}", path_.empty() ? "scenario" : path_, reason));
}

void JsonField::throw_type_error(std::string_view expected) const {
  throw_error(fmt::format("expected {}, got {}", expected,
                          value_->is_structured() ? value_->type_name() : value_->dump()));
}

std::string JsonField::get_child_path(std::string_view key) const {
  return path_.empty() ? std::string(key) : fmt::format("{}.{}", path_, key);
}

void JsonField::check_keys(std::span<const std::string_view> keys) const {
  for (const auto& [key, value] : get_entries()) {
    if (std::ranges::find(keys, key) == keys.end()) {
      throw_error(fmt::format("unknown key \"{}\"; the keys are {}", key, fmt::join(keys, ", ")));
    }
  }
}

JsonField JsonField::operator[](std::string_view key) const {
  const auto field = find_key(key);
  if (!field) throw_error(fmt::format("missing key \"{}\"", key));
  return *field;
}

std::optional<JsonField> JsonField::find_key(std::string_view key) const {
  if (!value_->is_object()) throw_type_error("an object");
  const auto entry = value_->find(key);
  if (entry == value_->end() || entry->is_null()) return std::nullopt;
  return JsonField(*entry, get_child_path(key));
}

std::vector<std::pair<std::string, JsonField>> JsonField::get_entries() const {
  if (!value_->is_object()) throw_type_error("an object");
  std::vector<std::pair<std::string, JsonField>> entries;
  for (const auto& [key, value] : value_->get_ref<const nlohmann::json::object_t&>()) {
    entries.emplace_back(key, JsonField(value, get_child_path(key)));
  }
  return entries;
}

std::vector<JsonField> JsonField::get_elements() const {
  if (!value_->is_array()) throw_type_error("an array");
  std::vector<JsonField> elements;
  for (const auto& element : *value_) {
    elements.emplace_back(element, fmt::format("{}[{}]", path_, elements.size()));
  }
  return elements;
}

std::vector<JsonField> JsonField::get_list(std::string_view key) const {
  const auto field = find_key(key);
  if (!field) return {};
  return field->value_->is_array() ? field->get_elements() : std::vector{*field};
}

bool JsonField::is_string() const {
  return value_->is_string();
}

std::string JsonField::get_string() const {
  if (!is_string()) throw_type_error("a string");
  return value_->get<std::string>();
}

double JsonField::get_number(double min, double max) const {
  if (!value_->is_number() || value_->get<double>() < min || value_->get<double>() > max) {
    throw_type_error(fmt::format("a number from {:g} to {:g}", min, max));
  }
  return value_->get<double>();
}

double JsonField::get_positive_number(double max) const {
  const double number = get_number(0, max);
  if (number == 0) throw_type_error("a positive number");
  return number;
}

uint64_t JsonField::get_integer(uint64_t min, uint64_t max) const {
  const bool is_integer =
      value_->is_number_unsigned() ||
      (value_->is_number_float() && std::floor(get_number()) == value_->get<double>());
  if (!is_integer || value_->get<uint64_t>() < min || value_->get<uint64_t>() > max) {
    throw_type_error(fmt::format("an integer from {} to {}", min, max));
  }
  return value_->get<uint64_t>();
}

bool JsonField::get_flag(std::string_view key) const {
  const auto field = find_key(key);
  if (!field) return false;
  if (!field->value_->is_boolean()) field->throw_type_error("true or false");
  return field->value_->get<bool>();
}

std::string JsonField::get_string_or_empty(std::string_view key) const {
  const auto field = find_key(key);
  return field ? field->get_string() : std::string();
}

double JsonField::get_number_or(std::string_view key, double fallback, double min,
                                double max) const {
  const auto field = find_key(key);
  return field ? field->get_number(min, max) : fallback;
}

std::optional<size_t> JsonField::find_integer(std::string_view key, uint64_t min,
                                              uint64_t max) const {
  const auto field = find_key(key);
  return field ? std::optional<size_t>(field->get_integer(min, max)) : std::nullopt;
}

size_t JsonField::find_name(std::string_view name, std::span<const std::string_view> names) const {
  const auto match = std::ranges::find(names, name);
  if (match == names.end()) {
    throw_error(
        fmt::format("unknown value \"{}\"; the values are {}", name, fmt::join(names, ", ")));
  }
  return match - names.begin();
}

}  // namespace listcast::lab
