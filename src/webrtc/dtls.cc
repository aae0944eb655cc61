#include "webrtc/dtls.h"

#include <fmt/format.h>
#include <openssl/core_names.h>
#include <openssl/err.h>
#include <openssl/kdf.h>
#include <openssl/ssl.h>

#include <algorithm>

#include "base/random.h"
#include "webrtc/dtls_library.h"

namespace listcast::webrtc {
namespace {

constexpr int kMaxDatagramSize = 1200;
constexpr int64_t kSecondsPerDay = 86400;
// In the order of preference.
constexpr const char* kSrtpProfiles = "SRTP_AEAD_AES_128_GCM:SRTP_AES128_CM_SHA1_80";
// In the order of preference, which overrides the client's. RFC 8827 requires P-256. With it,
// OpenSSL 3.0 takes a seventh longer for a handshake, and with the last two several times as long.
constexpr const char* kKeyExchangeGroups = "X25519:P-256:P-384:P-521";
// The first is that of DtlsRecordLayer, which RFC 8827 requires.
constexpr const char* kCipherSuites = "ECDHE-ECDSA-AES128-GCM-SHA256:HIGH:!aNULL";
// OpenSSL's default of a second would be most of the time to the first picture.
constexpr unsigned kInitialTimeoutUs = 200'000;
constexpr unsigned kMaxTimeoutUs = 3'000'000;

void check_result(bool is_success, std::string_view operation) {
  if (is_success) return;
  const char* reason = ERR_reason_error_string(ERR_get_error());
  throw DtlsError(fmt::format("{} failed: {}", operation, reason != nullptr ? reason : "closed"));
}

std::string compute_fingerprint(const X509* certificate) {
  Key hash{};
  check_result(
      certificate != nullptr && X509_digest(certificate, EVP_sha256(), hash.data(), nullptr) == 1,
      "X509_digest");
  return fmt::format("{:02X}", fmt::join(hash, ":"));
}

// A memory BIO would merge the datagrams of a flight.
BIO* create_sink_bio(DtlsEndpoint::Sink& sink) {
  static const BIO_METHOD* const kMethod = [] {
    BIO_METHOD* method = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "datagram sink");
    BIO_meth_set_write(method, [](BIO* bio, const char* data, int size) {
      (*static_cast<DtlsEndpoint::Sink*>(BIO_get_data(bio)))(
          as_bytes({data, static_cast<size_t>(size)}));
      return size;
    });
    BIO_meth_set_ctrl(
        method, [](BIO*, int command, long, void*) -> long { return command == BIO_CTRL_FLUSH; });
    return method;
  }();
  BIO* bio = BIO_new(kMethod);
  check_result(bio != nullptr, "BIO_new");
  BIO_set_data(bio, &sink);
  BIO_set_init(bio, 1);
  return bio;
}

SrtpKeys export_keys(SSL* connection) {
  constexpr std::string_view kLabel = "EXTRACTOR-dtls_srtp";
  const SRTP_PROTECTION_PROFILE* profile = SSL_get_selected_srtp_profile(connection);
  if (profile == nullptr) {
    throw DtlsError(fmt::format("the DTLS client offers none of {}", kSrtpProfiles));
  }
  SrtpKeys keys{profile->id == SRTP_AEAD_AES_128_GCM ? SrtpProfile::kAesGcm
                                                     : SrtpProfile::kAesCounterSha1};
  const size_t salt_size = get_salt_size(keys.profile);
  Bytes material(2 * (kSrtpKeySize + salt_size));
  check_result(SSL_export_keying_material(connection, material.data(), material.size(),
                                          kLabel.data(), kLabel.size(), nullptr, 0, 0) == 1,
               "SSL_export_keying_material");
  ByteReader reader(material);
  ByteWriter client_key(keys.inbound);
  ByteWriter server_key(keys.outbound);
  for (const size_t size : {kSrtpKeySize, salt_size}) {
    client_key.write_bytes(reader.read_bytes(size));
    server_key.write_bytes(reader.read_bytes(size));
  }
  if (SSL_is_server(connection) == 0) std::swap(keys.inbound, keys.outbound);
  return keys;
}

}  // namespace

DtlsContext::DtlsContext()
    : context_(SSL_CTX_new_ex(get_dtls_library(), nullptr, DTLS_method()), SSL_CTX_free) {
  const std::shared_ptr<EVP_PKEY> key(EVP_PKEY_Q_keygen(get_dtls_library(), nullptr, "EC", "P-256"),
                                      EVP_PKEY_free);
  const std::shared_ptr<X509> owner(X509_new_ex(get_dtls_library(), nullptr), X509_free);
  X509* certificate = owner.get();
  SSL_CTX* context = context_.get();
  check_result(context != nullptr && key && certificate != nullptr, "creating the DTLS context");
  X509_NAME* name = X509_get_subject_name(certificate);
  X509_NAME_add_entry_by_txt(name, "CN", MBSTRING_ASC, as_bytes("listcast").data(), -1, -1, 0);
  X509_set_issuer_name(certificate, name);
  // Firefox refuses two certificates with the same issuer and serial number.
  ASN1_INTEGER_set_uint64(X509_get_serialNumber(certificate), SystemRandom()());
  X509_gmtime_adj(X509_getm_notBefore(certificate), -kSecondsPerDay);
  X509_gmtime_adj(X509_getm_notAfter(certificate), 3650 * kSecondsPerDay);
  X509_set_pubkey(certificate, key.get());
  check_result(X509_sign(certificate, key.get(), EVP_sha256()) > 0 &&
                   SSL_CTX_use_certificate(context, certificate) == 1 &&
                   SSL_CTX_use_PrivateKey(context, key.get()) == 1 &&
                   SSL_CTX_set_cipher_list(context, kCipherSuites) == 1 &&
                   SSL_CTX_set1_groups_list(context, kKeyExchangeGroups) == 1 &&
                   SSL_CTX_set_tlsext_use_srtp(context, kSrtpProfiles) == 0,
               "creating the DTLS certificate");
  SSL_CTX_set_min_proto_version(context, DTLS1_2_VERSION);
  SSL_CTX_set_options(context, SSL_OP_NO_QUERY_MTU | SSL_OP_NO_TICKET | SSL_OP_NO_RENEGOTIATION |
                                   SSL_OP_CIPHER_SERVER_PREFERENCE);
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
  // The offer's fingerprint authenticates the certificate, after the handshake.
  SSL_CTX_set_verify(context, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
  SSL_CTX_set_cert_verify_callback(
      context, [](X509_STORE_CTX*, void*) { return 1; }, nullptr);
  SSL_CTX_set_mode(context, SSL_MODE_NO_AUTO_CHAIN);
  fingerprint_ = compute_fingerprint(certificate);
}

DtlsEndpoint::DtlsEndpoint(const DtlsContext& context, Sink sink, DtlsRole role)
    : sink_(std::move(sink)), connection_(SSL_new(context.get_native_context()), SSL_free) {
  check_result(connection_ != nullptr, "SSL_new");
  SSL_set_bio(connection_.get(), BIO_new(BIO_s_mem()), create_sink_bio(sink_));
  SSL_set_mtu(connection_.get(), kMaxDatagramSize);
  DTLS_set_timer_cb(connection_.get(), [](SSL*, unsigned previous_us) {
    return std::clamp(2 * previous_us, kInitialTimeoutUs, kMaxTimeoutUs);
  });
  (role == DtlsRole::kServer ? SSL_set_accept_state : SSL_set_connect_state)(connection_.get());
}

std::optional<SrtpKeys> DtlsEndpoint::handle_datagram(ByteView datagram,
                                                      std::string_view expected_fingerprint) {
  SSL* connection = connection_.get();
  ERR_clear_error();
  BIO_reset(SSL_get_rbio(connection));
  BIO_write(SSL_get_rbio(connection), datagram.data(), static_cast<int>(datagram.size()));
  if (is_complete_) {
    if (SSL_alloc_buffers(connection) != 1) return std::nullopt;
    // It also answers a repeated last flight.
    std::array<uint8_t, SSL3_RT_MAX_PLAIN_LENGTH> buffer;
    while (SSL_read(connection, buffer.data(), buffer.size()) > 0) {
    }
    return std::nullopt;
  }
  const int result = SSL_do_handshake(connection);
  if (SSL_get_error(connection, result) == SSL_ERROR_WANT_READ) return std::nullopt;
  check_result(result == 1, "the DTLS handshake");
  is_complete_ = true;
  if (compute_fingerprint(SSL_get0_peer_certificate(connection)) != expected_fingerprint) {
    throw DtlsError("the DTLS certificate does not have the offer's fingerprint");
  }
  // A standby may never need them again.
  SSL_free_buffers(connection);
  return export_keys(connection);
}

// RFC 5246, section 6.3.
std::optional<RecordKeys> DtlsEndpoint::export_record_keys() const {
  static const std::shared_ptr<EVP_KDF> kFunction(EVP_KDF_fetch(nullptr, "TLS1-PRF", nullptr),
                                                  EVP_KDF_free);
  SSL* connection = connection_.get();
  if (SSL_CIPHER_get_id(SSL_get_current_cipher(connection)) !=
      TLS1_CK_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256) {
    return std::nullopt;
  }
  std::array<uint8_t, SSL3_MASTER_SECRET_SIZE> secret;
  SSL_SESSION_get_master_key(SSL_get_session(connection), secret.data(), secret.size());
  std::string seed = "key expansion";
  for (const auto get_random : {SSL_get_server_random, SSL_get_client_random}) {
    std::array<uint8_t, SSL3_RANDOM_SIZE> random;
    get_random(connection, random.data(), random.size());
    seed += as_text(random);
  }
  std::string digest = "SHA256";
  const std::array parameters{
      OSSL_PARAM_construct_utf8_string(OSSL_KDF_PARAM_DIGEST, digest.data(), 0),
      OSSL_PARAM_construct_octet_string(OSSL_KDF_PARAM_SECRET, secret.data(), secret.size()),
      OSSL_PARAM_construct_octet_string(OSSL_KDF_PARAM_SEED, seed.data(), seed.size()),
      OSSL_PARAM_construct_end()};
  const std::shared_ptr<EVP_KDF_CTX> context(EVP_KDF_CTX_new(kFunction.get()), EVP_KDF_CTX_free);
  std::array<uint8_t, sizeof(RecordKeys)> block;
  check_result(
      context && EVP_KDF_derive(context.get(), block.data(), block.size(), parameters.data()) == 1,
      "EVP_KDF_derive");
  ByteReader reader(block);
  RecordKeys keys;
  for (RecordKey* key : {&keys.inbound, &keys.outbound})
    key->key = reader.read<decltype(key->key)>();
  for (RecordKey* key : {&keys.inbound, &keys.outbound})
    key->salt = reader.read<decltype(key->salt)>();
  if (SSL_is_server(connection) == 0) std::swap(keys.inbound, keys.outbound);
  return keys;
}

void DtlsEndpoint::handle_timeout() {
  SSL* connection = connection_.get();
  if (SSL_is_server(connection) == 0 && SSL_in_before(connection) == 1) SSL_connect(connection);
  if (!is_complete_) DTLSv1_handle_timeout(connection);
}

}  // namespace listcast::webrtc
