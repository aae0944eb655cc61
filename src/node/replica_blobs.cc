#include "node/replica_blobs.h"

#include <future>

#include "directory/call_events.h"
#include "directory/shard.h"
#include "io/clock.h"

namespace listcast::node {
namespace {

using directory::CommitPointer;
using directory::Replica;

std::string make_register_name(const std::string& key) {
  return directory::make_blob_name(fleet::kConfigCallName, key);
}

// `submit` takes the replica and a callback for the commit.
std::string wait_for_blob(const DirectoryAccess& access, const auto& submit) {
  std::future<CommitPointer> future;
  visit_replica(access, [&](Replica& replica) {
    const auto promise = std::make_shared<std::promise<CommitPointer>>();
    future = promise->get_future();
    submit(replica, [promise](CommitPointer commit) { promise->set_value(std::move(commit)); });
  });
  try {
    if (const CommitPointer commit = future.get()) return commit->value->blob();
  } catch (const std::future_error&) {
    throw admin::HttpError(503, "the directory node has stopped its replica");
  }
  throw admin::HttpError(503, "no majority of the cluster file's directory replicas answers");
}

}  // namespace

bool ReplicaBlobs::has_majority() {
  bool is_available = false;
  visit_replica(access_, [&](Replica& replica) {
    is_available = replica.is_register_available(make_register_name(""));
  });
  return is_available;
}

std::string ReplicaBlobs::peek_blob(const std::string& key) {
  std::string blob;
  visit_replica(access_,
                [&](Replica& replica) { blob = replica.peek_blob(make_register_name(key)); });
  return blob;
}

std::string ReplicaBlobs::read_blob(const std::string& key) {
  return wait_for_blob(access_, [&](Replica& replica, const auto& handle_commit) {
    replica.read_register(io::read_clock(), make_register_name(key), handle_commit);
  });
}

bool ReplicaBlobs::replace_blob(const std::string& key, const std::string& expected,
                                const std::string& blob) {
  return blob == wait_for_blob(access_, [&](Replica& replica, const auto& handle_commit) {
           replica.replace_blob(io::read_clock(), make_register_name(key), expected, blob,
                                handle_commit);
         });
}

}  // namespace listcast::node
