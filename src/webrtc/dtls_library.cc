#include "webrtc/dtls_library.h"

#include <openssl/core_dispatch.h>
#include <openssl/crypto.h>
#include <openssl/provider.h>

#include <algorithm>
#include <array>
#include <map>
#include <string_view>
#include <vector>

namespace listcast::webrtc {
namespace {

constexpr const char* kProviderName = "listcast-dtls";
constexpr std::array kFilteredOperations{OSSL_OP_KEYMGMT, OSSL_OP_DECODER, OSSL_OP_CIPHER};
// The first names of their algorithms. HMAC keys serve the cipher suites with CBC.
constexpr auto kNeededNames = std::to_array<std::string_view>(
    {"EC", "RSA", "ED25519", "X25519", "HMAC", "AES-128-GCM", "AES-256-GCM", "AES-128-CBC",
     "AES-256-CBC", "ChaCha20-Poly1305"});

// The default provider, in a context that has read no configuration file.
OSSL_PROVIDER* get_default_provider() {
  static OSSL_PROVIDER* const provider = OSSL_PROVIDER_load(OSSL_LIB_CTX_new(), "default");
  return provider;
}

bool is_needed(int operation, const OSSL_ALGORITHM& algorithm) {
  const std::string_view names = algorithm.algorithm_names;
  const std::string_view properties = algorithm.property_definition;
  return std::ranges::count(kNeededNames, names.substr(0, names.find(':'))) > 0 &&
         (operation != OSSL_OP_DECODER || properties.ends_with("structure=SubjectPublicKeyInfo"));
}

// The result ends with an empty entry.
std::vector<OSSL_ALGORITHM> list_needed_algorithms(int operation) {
  std::vector<OSSL_ALGORITHM> algorithms;
  int is_uncacheable = 0;
  for (const OSSL_ALGORITHM* algorithm =
           OSSL_PROVIDER_query_operation(get_default_provider(), operation, &is_uncacheable);
       algorithm != nullptr && algorithm->algorithm_names != nullptr; ++algorithm) {
    if (is_needed(operation, *algorithm)) algorithms.push_back(*algorithm);
  }
  algorithms.emplace_back();
  return algorithms;
}

const OSSL_ALGORITHM* query_operation(void* /*context*/, int operation, int* is_uncacheable) {
  // OpenSSL keeps pointers into it until the process ends.
  static const auto* const lists = [] {
    auto* result = new std::map<int, std::vector<OSSL_ALGORITHM>>;
    for (const int filtered : kFilteredOperations)
      (*result)[filtered] = list_needed_algorithms(filtered);
    return result;
  }();
  *is_uncacheable = 0;
  if (lists->contains(operation)) return lists->at(operation).data();
  return OSSL_PROVIDER_query_operation(get_default_provider(), operation, is_uncacheable);
}

int get_capabilities(void* /*context*/, const char* name, OSSL_CALLBACK* callback, void* argument) {
  return OSSL_PROVIDER_get_capabilities(get_default_provider(), name, callback, argument);
}

int initialize_provider(const OSSL_CORE_HANDLE* /*handle*/, const OSSL_DISPATCH* /*core_functions*/,
                        const OSSL_DISPATCH** functions, void** context) {
  using Function = void (*)();
  static const std::array<OSSL_DISPATCH, 3> kFunctions{
      {{OSSL_FUNC_PROVIDER_QUERY_OPERATION, reinterpret_cast<Function>(query_operation)},
       {OSSL_FUNC_PROVIDER_GET_CAPABILITIES, reinterpret_cast<Function>(get_capabilities)}}};
  *functions = kFunctions.data();
  *context = OSSL_PROVIDER_get0_provider_ctx(get_default_provider());
  return 1;
}

}  // namespace

OSSL_LIB_CTX* get_dtls_library() {
  static OSSL_LIB_CTX* const library = []() -> OSSL_LIB_CTX* {
    OSSL_LIB_CTX* context = OSSL_LIB_CTX_new();
    const bool is_loaded =
        context != nullptr && get_default_provider() != nullptr &&
        OSSL_PROVIDER_add_builtin(context, kProviderName, initialize_provider) == 1 &&
        OSSL_PROVIDER_load(context, kProviderName) != nullptr;
    return is_loaded ? context : nullptr;
  }();
  return library;
}

}  // namespace listcast::webrtc
