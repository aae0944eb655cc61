// One entry of a scenario's `expect` list.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace listcast::lab {

enum class Metric : uint8_t {
  kDeliveryRatio,
  kFlowDeliveryRatioP1,
  kExcessLossPercent,
  kAddedDelayP99Ms,
  kDeliveryAgeMaxMs,
  kDeliveryGapMaxMs,
  kParticipantsPerRelayCore,
  kDeliveredPpsPerRelayCore,
  kDuplicateCount,
  kOutOfOrderCount,
  kUnreportedGapCount,
  kInvalidDeliveryCount,
  kDeliveryAfterLeaveAckCount,
  kDeliveryAfterLeaveRequestCount,
  kMembershipApplyMaxMs,
  kMembershipRegressionCount,
  kAcknowledgedChangeLossCount,
  kUnrequestedRemovalCount,
  kJoinAckP99Ms,
  kMembershipReadP99Ms,
  kJoinResponseMaxMs,
  kJoinAckWithoutMajorityCount,
  kRefusedJoinAppliedCount,
  kDirectoryPeakRequestsPerS,
  kUplinkOfferedLoadRatioMax,
  kAttributionDelayMaxS,
  kFalseBlameCount,
  kAdjacentLinkBlameCount,
  kFalseVerdictCount,
  kMissingHistoryRowCount,
  kFalseHistoryRowCount,
  kDecodableFrameRatio,
  kFrameAddedDelayP99Ms,
  kFreezeCountPerMinute,
  kFreezeMaxMs,
  kFirstFrameP99Ms,
  kDeliveredVideoMbps,
  kKeyframeRequestCount,
  kHomeLinkByteRatio,
  kRelayLoadRatioMax,
  kRelayLinkOfferedLoadRatioMax,
  kClientDatagramsPerS,
  kClientPeakDatagramsPerS,
  kClientPeakDatagramRatio,
  kDisplacedParticipantCount,
  kParticipantsPerServerCore,
  kFirstMediaP99Ms,
};

enum class Comparison : uint8_t { kAtMost, kAtLeast, kEqual, kReport };
enum class Stream : uint8_t { kAudio, kVideo };
enum class ClientKind : uint8_t { kSdk, kWebRtc };

// An empty list matches everything.
struct Filter {
  std::vector<size_t> groups;
  std::optional<Stream> stream;
  std::vector<size_t> home_link_classes;
  std::vector<size_t> sender_home_link_classes;
  std::vector<size_t> receiver_home_link_classes;
  std::vector<size_t> sender_sites;
  std::vector<size_t> receiver_sites;
  bool exclude_faulted_flows = false;
  std::vector<size_t> faults;  // Indexes into Scenario::faults.
  std::optional<size_t> lossy_home_link_class;
  std::optional<ClientKind> clients;

  bool operator==(const Filter&) const = default;
};

struct Window {
  double from_s = 0;
  double to_s = 0;

  bool operator==(const Window&) const = default;
};

struct Expectation {
  std::string promise;
  Metric metric = Metric::kDeliveryRatio;
  Comparison comparison = Comparison::kReport;
  double threshold = 0;
  std::optional<Window> window;
  Filter filter;
  // Scenario files exempt more than the promises do: from delivery_gap_max_ms, video on narrow or
  // lossy home links, and from membership_apply_max_ms, a member that reaches only other members.
  bool has_format_exemptions = true;
};

std::string_view get_name(Metric metric);

inline bool needs_call_histories(const Expectation& expectation) {
  return expectation.metric == Metric::kMissingHistoryRowCount ||
         expectation.metric == Metric::kFalseHistoryRowCount;
}

}  // namespace listcast::lab
