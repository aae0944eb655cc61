// The options that `token create` and `call update-member` share.
#pragma once

#include <CLI/App.hpp>

#include "auth/profile.h"

namespace listcast::cli {

inline void add_profile_options(CLI::App& app, ProfileUpdate& profile) {
  app.add_option("--name", profile.name, "The name to display")->type_name("TEXT");
  app.add_option("--metadata", profile.metadata, "The member's metadata")->type_name("TEXT");
  const auto add_attributes = [&profile](const std::vector<std::string>& assignments) {
    for (const std::string& assignment : assignments) {
      const size_t index = assignment.find('=');
      if (index == std::string::npos)
        throw CLI::ValidationError("--attribute", "expected KEY=VALUE, not " + assignment);
      profile.attributes[assignment.substr(0, index)] = assignment.substr(index + 1);
    }
  };
  app.add_option_function<std::vector<std::string>>(
         "--attribute", add_attributes, "An attribute; an empty value removes it. Repeatable")
      ->allow_extra_args(false)
      ->type_name("KEY=VALUE");
}

// Adds an option that takes a comma-separated list of track sources.
template <typename Mask>
void add_sources_option(CLI::App& app, const std::string& name, Mask& sources,
                        const std::string& description) {
  const auto set_sources = [&sources](const std::vector<std::string>& names) {
    SourceMask mask = 0;
    for (const std::string& entry : names) mask |= to_mask(auth::parse_source(entry).value());
    sources = mask;
  };
  app.add_option_function<std::vector<std::string>>(name, set_sources, description)
      ->delimiter(',')
      ->allow_extra_args(false)
      ->check(CLI::IsMember(auth::list_source_names(kAllSources)));
}

}  // namespace listcast::cli
