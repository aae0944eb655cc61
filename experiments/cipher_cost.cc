// Measures ways to encrypt one full datagram with Intel IPsec-MB (journal/link-cipher.md).
//   g++ -std=c++20 -O2 -fno-builtin experiments/cipher_cost.cc -lIPSec_MB && ./a.out THREADS
#include <intel-ipsec-mb.h>

#include <array>
#include <chrono>
#include <cstdio>
#include <cstring>
#include <string>
#include <thread>
#include <vector>

namespace {

// The prefix and a frame header, the end of one record, a frame header, the start of the next.
constexpr std::array<size_t, 4> kPartSizes{15, 700, 11, 722};
constexpr size_t kTextSize = 1448;
constexpr int kRepetitionCount = 2'000'000;

template <typename Operation>
double measure_nanoseconds(const Operation& operation) {
  const auto start = std::chrono::steady_clock::now();
  for (int index = 0; index < kRepetitionCount; ++index) operation();
  const std::chrono::duration<double, std::nano> elapsed = std::chrono::steady_clock::now() - start;
  return elapsed.count() / kRepetitionCount;
}

void run_thread(IMB_MGR* manager) {
  std::array<uint8_t, kTextSize> input{};
  std::array<uint8_t, kTextSize + 16> output{};
  const std::array<uint8_t, 32> key{};
  gcm_key_data key_128;
  gcm_key_data key_256;
  gcm_context_data context;
  IMB_AES128_GCM_PRE(manager, key.data(), &key_128);
  IMB_AES256_GCM_PRE(manager, key.data(), &key_256);
  const auto visit_parts = [&](const auto& visit) {
    size_t offset = 0;
    for (const size_t size : kPartSizes) {
      visit(&output[offset], &input[offset], size);
      offset += size;
    }
  };
  const auto measure_copy_and_encryption = [&](aes_gcm_enc_dec_t encrypt, gcm_key_data& key_data) {
    return measure_nanoseconds([&] {
      visit_parts(std::memmove);
      encrypt(&key_data, &context, output.data(), output.data(), kTextSize, key.data(), key.data(),
              8, &output[kTextSize], 16);
    });
  };
  const double copy_256 = measure_copy_and_encryption(manager->gcm256_enc, key_256);
  const double copy_128 = measure_copy_and_encryption(manager->gcm128_enc, key_128);
  const double direct_128 = measure_nanoseconds([&] {
    IMB_AES128_GCM_INIT(manager, &key_128, &context, key.data(), key.data(), 8);
    visit_parts([&](uint8_t* destination, const uint8_t* source, size_t size) {
      IMB_AES128_GCM_ENC_UPDATE(manager, &key_128, &context, destination, source, size);
    });
    IMB_AES128_GCM_ENC_FINALIZE(manager, &key_128, &context, &output[kTextSize], 16);
  });
  std::printf("copy and AES-256 %.0f ns, copy and AES-128 %.0f ns, AES-128 without copy %.0f ns\n",
              copy_256, copy_128, direct_128);
}

}  // namespace

int main(int argument_count, char** arguments) {
  IMB_MGR* manager = alloc_mb_mgr(0);
  init_mb_mgr_auto(manager, nullptr);
  std::vector<std::jthread> threads(argument_count > 1 ? std::stoul(arguments[1]) : 1);
  for (std::jthread& thread : threads) thread = std::jthread(run_thread, manager);
}
