#pragma once

#include "base/working_set.h"
#include "lab/load/labeled_media.h"
#include "lab/load/load_context.h"
#include "lab/load/media_source.h"
#include "lab/scenario/workload.h"

namespace listcast::lab {

struct CallReference {
  uint32_t index = 0;
  std::string name;
};

// See client::ClientCore::add_to_idle_working_sets.
struct IdleWorkingSets {
  WorkingSet common;
  WorkingSet relay;
  WorkingSet directory;
};

// A participant's application in one call: it submits media, verifies what it receives, retries
// refused requests, and records all of it. Every function uses ThreadContext::now.
class Client {
 public:
  virtual ~Client() = default;

  uint32_t get_call_index() const { return call_index_; }

  // Begins a new incarnation.
  virtual void join_call() = 0;
  virtual void leave_call() = 0;
  virtual void repeat_join() = 0;
  virtual void read_membership() = 0;
  virtual void leave_source(uint32_t source_participant) = 0;
  virtual void join_source(uint32_t source_participant) = 0;

  // Starts or stops the media source, according to the membership and ThreadContext.
  virtual void update_media() = 0;
  // Discards the frames that were due while the participant was paused.
  void skip_missed_media();

  virtual void handle_datagram(Datagram& datagram) = 0;
  virtual void handle_timeout() = 0;
  virtual TimePoint get_next_deadline() const = 0;
  // These two only direct the prefetching for a participant without media.
  virtual void add_to_working_sets(IdleWorkingSets& /*sets*/) const {}
  virtual TimePoint get_directory_deadline() const { return kNever; }

 protected:
  Client(ThreadContext& context, const PlannedParticipant& plan, const CallReference& call);

  static std::string create_token(const MachineContext& machine, uint32_t participant,
                                  const CallReference& call);

  void begin_incarnation();
  // Returns the number of the request.
  uint64_t record_new_request(history::RequestKind kind, uint32_t source = 0);
  void record_roster(uint64_t call_id, uint64_t version,
                     std::vector<history::RosterMember> members);
  void record_send(const MediaPacket& packet, uint8_t track, std::optional<uint32_t> sequence,
                   size_t size);
  void answer_keyframe_request();
  void schedule_retry();
  void set_sending(bool is_member);

  ThreadContext& context_;
  const uint32_t participant_;
  const uint32_t call_index_;
  const MediaProfile& profile_;
  MediaSource source_;
  uint32_t incarnation_ = 0;
  bool should_be_member_ = false;
  TimePoint retry_time_ = kNever;

 private:
  uint64_t request_count_ = 0;
  uint32_t highest_member_id_ = 0;
};

}  // namespace listcast::lab
