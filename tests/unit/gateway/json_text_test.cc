#include "gateway/json_text.h"

#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

namespace listcast::gateway {
namespace {

using nlohmann::json;

TEST(JsonTextTest, ReadsTheSameValuesAndTypesAsTheOtherLibrary) {
  for (const char* text :
       {R"({"a": [1, {"b\n": [[], {}]}, null], "c": true, "a": "later"})", "0", "-1", "1.5", " [] ",
        "18446744073709551615", R"("\u00e9\ud83d\ude00 é \u0000\"")"}) {
    const json value = parse_json(text, SIZE_MAX);
    EXPECT_EQ(value, json::parse(text)) << text;
    EXPECT_EQ(value.type(), json::parse(text).type()) << text;
  }
}

TEST(JsonTextTest, LongStringWithEscapesIsUnchanged) {
  std::string text;
  while (text.size() < 100'000) text += "a=msid:\"é\\\x01\r\n";
  EXPECT_EQ(json::parse(quote_json_string(text)), text);
  EXPECT_EQ(parse_json(json{{text, text}}.dump(), SIZE_MAX), (json{{text, text}}));
}

TEST(JsonTextTest, DiscardsInvalidText) {
  const std::string nested_text = std::string(50'000, '[') + std::string(50'000, ']');
  for (const char* text : {"", "{", "{} {}", "[1,]", "{a: 1}", "\"\xff\"", R"("\ud83d")", "\"\n\"",
                           "/**/1", nested_text.c_str()}) {
    EXPECT_TRUE(parse_json(text, SIZE_MAX).is_discarded()) << std::string_view(text).substr(0, 20);
  }
}

TEST(JsonTextTest, StopsAtTheLimitOfElements) {
  EXPECT_TRUE(parse_json(R"({"a": [1]})", 6).is_object());
  EXPECT_THROW(parse_json(R"({"a": [1]})", 5), std::length_error);
  EXPECT_THROW(parse_json("[1, 2, 3, invalid", 3), std::length_error);
}

}  // namespace
}  // namespace listcast::gateway
