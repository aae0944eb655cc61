#pragma once

#include <CLI/App.hpp>
#include <optional>

#include "http/tls_options.h"

namespace listcast::cli {

// --tls-certificate and --tls-key.
class TlsFileOptions {
 public:
  void add_options(CLI::App& app, const std::string& description) {
    auto* certificate = app.add_option("--tls-certificate", certificate_file_, description);
    auto* key = app.add_option("--tls-key", key_file_, "The certificate's PEM private key");
    certificate->envname("LISTCAST_TLS_CERTIFICATE")->check(CLI::ExistingFile)->needs(key);
    key->envname("LISTCAST_TLS_KEY")->check(CLI::ExistingFile)->needs(certificate);
  }

  std::optional<http::TlsOptions> get_options() const {
    if (certificate_file_.empty()) return std::nullopt;
    return http::TlsOptions{certificate_file_, key_file_};
  }

 private:
  std::string certificate_file_;
  std::string key_file_;
};

}  // namespace listcast::cli
