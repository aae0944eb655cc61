// Sends each line of standard input to a call, and prints what the other members send. The SDK
// runs on its own thread.
#include <listcast/client.h>

#include <iostream>

using namespace std::chrono_literals;

class Printer : public listcast::Listener {
  void on_packet(const listcast::PacketView& packet) override {
    const std::string text(packet.payload.begin(), packet.payload.end());
    std::cout << packet.sender_identity << ": " << text << std::endl;
  }
};

int main(int argc, char** argv) try {
  if (argc != 3) throw std::invalid_argument("usage: chat_cpp URL_OR_CLUSTER_FILE TOKEN");
  const std::string source = argv[1];
  listcast::Context context(source.find("://") != std::string::npos
                                ? listcast::ContextOptions{.urls = {source}}
                                : listcast::ContextOptions{.cluster_file = source});
  Printer printer;
  listcast::Client client(context, {.token = argv[2]}, printer);

  const listcast::RequestResult result = client.wait_for_request(client.join(), 10s);
  if (result.outcome != listcast::RequestOutcome::kSaved) {
    throw std::runtime_error("the join is not saved: " + result.message);
  }
  const std::uint8_t track_id = client.publish_track({.codec = "text"}).track_id;
  for (std::string line; std::getline(std::cin, line);) {
    const std::vector<std::uint8_t> payload(line.begin(), line.end());
    const listcast::ErrorCode error = client.send(track_id, payload).error;
    if (error != listcast::ErrorCode::kOk) std::cerr << to_string(error) << '\n';
  }
  return 0;  // The destructors leave the call.
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
