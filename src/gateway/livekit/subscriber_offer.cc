#include "gateway/livekit/subscriber_offer.h"

namespace listcast::gateway {
namespace {

// A track may change its codec, so each section has all. Phones decode only the constrained
// profiles of H.264.
constexpr const char* kTemplate =
    "v=0\r\no=- 0 0 IN IP4 0.0.0.0\r\ns=-\r\nt=0 0\r\na=fingerprint:sha-256 00\r\n"
    "a=extmap:1 urn:ietf:params:rtp-hdrext:sdes:mid\r\n"
    "a=extmap:2 http://www.ietf.org/id/draft-holmer-rmcat-transport-wide-cc-extensions-01\r\n"
    "a=extmap:3 http://www.webrtc.org/experiments/rtp-hdrext/abs-capture-time\r\n"
    "a=extmap-allow-mixed\r\n"
    "m=application 9 UDP/DTLS/SCTP webrtc-datachannel\r\nc=IN IP4 0.0.0.0\r\na=mid:0\r\n"
    "m=audio 9 UDP/TLS/RTP/SAVPF 111 63\r\nc=IN IP4 0.0.0.0\r\na=mid:1\r\na=recvonly\r\n"
    "a=extmap:4 urn:ietf:params:rtp-hdrext:ssrc-audio-level\r\n"
    "a=rtpmap:111 opus/48000/2\r\na=rtpmap:63 red/48000/2\r\na=fmtp:63 111/111\r\n"
    "m=video 9 UDP/TLS/RTP/SAVPF 96 98 100\r\nc=IN IP4 0.0.0.0\r\na=mid:2\r\na=recvonly\r\n"
    "a=extmap:5 urn:3gpp:video-orientation\r\n"
    "a=extmap:6 http://www.webrtc.org/experiments/rtp-hdrext/color-space\r\n"
    "a=rtcp-xr:rcvr-rtt=all\r\n"
    "a=rtpmap:96 VP8/90000\r\na=fmtp:97 apt=96\r\n"
    "a=rtpmap:98 H264/90000\r\na=fmtp:99 apt=98\r\n"
    "a=fmtp:98 level-asymmetry-allowed=1;packetization-mode=1;profile-level-id=42e01f\r\n"
    "a=rtpmap:100 H264/90000\r\na=fmtp:101 apt=100\r\n"
    "a=fmtp:100 level-asymmetry-allowed=1;packetization-mode=1;profile-level-id=640c1f\r\n";

}  // namespace

webrtc::Offer create_subscriber_offer(const std::vector<bool>& are_videos) {
  static const webrtc::Offer kModel = webrtc::parse_offer(kTemplate);
  webrtc::Offer offer{"", kModel.extension_ids, {kModel.sections[0]}};
  for (const bool is_video : are_videos) {
    offer.sections.push_back(kModel.sections[is_video ? 2 : 1]);
    offer.sections.back().mid = std::to_string(offer.sections.size() - 1);
  }
  return offer;
}

}  // namespace listcast::gateway
