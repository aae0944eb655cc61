// Two gateways of one site with emulated browsers, on the cluster of a CallFixture.
#pragma once

#include <numeric>

#include "cluster/key_roles.h"
#include "tests/support/memory_browser.h"
#include "tests/unit/client/call_fixture.h"

namespace listcast::gateway {

class GatewayFixture : public client::CallFixture {
 protected:
  static constexpr uint32_t kFirstGatewayHost = 0x0c000001;
  static constexpr uint32_t kFirstBrowserHost = 0x0d000001;

  GatewayFixture() {
    cluster::ClusterConfig cluster = cluster_.config;
    for (uint32_t index = 0; index < 2; ++index) {
      cluster.gateways.push_back(
          {.name = "gateway-" + std::to_string(index),
           .site = "a",
           .media_address = {SocketAddress::from_ipv4(kFirstGatewayHost + index, 1)},
           .url = std::to_string(index)});
    }
    const auto topology = std::make_shared<topology::Topology>(cluster);
    const cluster::ClusterKeys keys =
        cluster::select_keys(cluster_.keys, cluster::KeyRole::kGateway);
    for (const cluster::GatewayNode& node : cluster.gateways) {
      gateways_.emplace_back(
          network_,
          CoreOptions{std::make_shared<GatewayConfig>(GatewayConfig{topology, keys, node})},
          random_, [this] { return get_wall_time(); });
    }
    // The datagrams of gateways and browsers take `network_.delay`.
    network_.delay = 1ms;
    network_.filter = [route_datagram = network_.filter](const auto& datagram) {
      return std::max(datagram.source.get_ipv4(), datagram.destination.get_ipv4()) >=
                 kFirstGatewayHost ||
             route_datagram(datagram);
    };
  }

  // It starts to join at `gateways_[gateway_index]`.
  testing::MemoryBrowser& add_browser(size_t gateway_index, const std::string& call_name = "") {
    const std::string identity = "browser " + std::to_string(browsers_.size());
    return browsers_.emplace_back(
        network_, kFirstBrowserHost + browsers_.size(),
        random_, [this](const std::string& url) -> auto& { return gateways_.at(std::stoul(url)); },
        browser::SessionOptions{{std::to_string(gateway_index)},
                                create_token(identity, {}, call_name),
                                {true, true},
                                accepts_redirect_});
  }

  // Runs for `duration`, and expects each of `browsers` to receive exactly the frames that the
  // others send meanwhile, in order.
  void expect_complete_media(const std::vector<testing::MemoryBrowser*>& browsers,
                             Duration duration = 1s) {
    std::vector<uint32_t> first_frames;
    for (testing::MemoryBrowser* browser : browsers) {
      browser->received_frames.clear();
      first_frames.push_back(browser->frame_count);
    }
    run_for(duration + 200ms);
    for (size_t index = 0; index < browsers.size(); ++index) {
      std::vector<uint32_t> expected(duration / testing::MemoryBrowser::kFrameInterval);
      std::iota(expected.begin(), expected.end(), first_frames[index]);
      for (testing::MemoryBrowser* receiver : browsers) {
        for (const bool is_video : {false, true}) {
          std::vector<uint32_t> frames =
              receiver->received_frames[{browsers[index]->member_id, is_video}];
          std::erase_if(frames, [&](uint32_t frame) {
            return frame < expected.front() || frame > expected.back();
          });
          EXPECT_EQ(frames, receiver == browsers[index] ? std::vector<uint32_t>{} : expected)
              << "from member " << browsers[index]->member_id << " to " << receiver->member_id
              << (is_video ? ", video" : ", audio");
        }
      }
    }
  }

  // Of the browsers that are added later.
  bool accepts_redirect_ = false;
  std::deque<testing::MemoryGateway> gateways_;
  std::deque<testing::MemoryBrowser> browsers_;
};

}  // namespace listcast::gateway
