#include "node/directory_disk_api.h"

#include <absl/strings/escaping.h>
#include <fmt/format.h>

#include <future>
#include <mutex>
#include <nlohmann/json.hpp>

#include "cluster/unused_keys.h"
#include "directory/backup_file.h"
#include "io/clock.h"

namespace listcast::node {
namespace {

using admin::HttpError;
using admin::HttpRequest;
using admin::HttpResponse;
namespace proto = directory::proto;

// Copying this many takes the replica's thread about 0.2 ms.
constexpr size_t kPageSize = 1024;

uint32_t read_shard_index(const HttpRequest& request) {
  return std::stoul(request.path_parameters.at(0));
}

// A request body holds 64 KiB, so an installation arrives in parts. Each shard has the latest
// upload, which its checksum names. Thread-safe.
class UploadBuffers {
 public:
  void append_part(uint32_t shard_index, const std::string& checksum, uint64_t offset,
                   std::string_view part) {
    const std::lock_guard lock(mutex_);
    Upload& upload = uploads_[shard_index];
    if (offset == 0) upload = {checksum};
    if (upload.checksum != checksum || upload.bytes.size() != offset) throw make_conflict_error();
    upload.bytes.append(part);
  }

  // The request's signature covers `checksum`, and so the parts.
  std::string take_upload(uint32_t shard_index, const std::string& checksum) {
    std::unique_lock lock(mutex_);
    auto upload = uploads_.extract(shard_index);
    lock.unlock();
    if (!upload || absl::BytesToHexString(std::string(
                       as_text(directory::compute_checksum(upload.mapped().bytes)))) != checksum) {
      throw make_conflict_error();
    }
    return std::move(upload.mapped().bytes);
  }

 private:
  struct Upload {
    std::string checksum;
    std::string bytes;
  };

  static HttpError make_conflict_error() {
    return {409,
            "the upload is incomplete: this node has restarted, or another restore is running"};
  }

  std::mutex mutex_;
  std::map<uint32_t, Upload> uploads_;
};

template <typename Result>
std::function<void(Result)> make_callback(std::future<Result>& future) {
  const auto promise = std::make_shared<std::promise<Result>>();
  future = promise->get_future();
  return [promise](Result result) { promise->set_value(std::move(result)); };
}

template <typename Result>
Result wait_for_result(std::future<Result>& future) {
  try {
    return future.get();
  } catch (const std::future_error&) {
    throw HttpError(504, "this node's disk has failed; the request may have taken effect");
  }
}

HttpResponse initialize_disk(const DirectoryAccess& access, const HttpRequest& request) {
  const auto proof = request.query.find(cluster::kUnusedKeyParameter);
  const bool has_unused_key =
      proof != request.query.end() &&
      cluster::is_unused_key_proof(access.get_credentials().keys, proof->second);
  std::future<bool> future;
  visit_replica(access, [&](directory::Replica& replica) {
    replica.initialize_disk(io::read_clock(), make_callback(future), !has_unused_key);
  });
  return admin::make_json_response(
      {{"accepted", wait_for_result(future)}, {"revokes_tokens", !has_unused_key}});
}

HttpResponse list_registers(const DirectoryAccess& access, const HttpRequest& request) {
  const uint32_t index = read_shard_index(request);
  const std::string after_name =
      request.query.contains("after") ? request.get_parameter("after") : "";
  directory::ShardSnapshot snapshot;
  directory::RecoveredShards recovered;
  visit_replica(access, [&](const directory::Replica& replica) {
    snapshot = replica.export_shard(index, after_name, kPageSize);
    recovered = replica.list_recovered_shards();
  });
  proto::RegisterPage page;
  *page.mutable_registers() = directory::encode_registers(
      snapshot.content, request.get_integer_parameter("values", 1, 1) == 1);
  page.set_is_last(snapshot.content.values.size() < kPageSize);
  page.set_is_intact(snapshot.is_intact);
  page.mutable_timeline_ids()->Assign(snapshot.timeline_ids.begin(), snapshot.timeline_ids.end());
  page.set_is_recovered(std::ranges::binary_search(recovered.indexes, index));
  page.set_placement_hash(recovered.placement_hash);
  page.set_replica_count(recovered.replica_count);
  return make_binary_response(page);
}

HttpResponse read_registers(const DirectoryAccess& access, const HttpRequest& request) {
  proto::RegisterNames names;
  if (!names.ParseFromString(request.body))
    throw HttpError(400, "the body must be a RegisterNames message");
  std::vector<std::future<directory::CommitPointer>> futures;
  visit_replica(access, [&](directory::Replica& replica) {
    for (const std::string& name : names.names())
      replica.read_register(io::read_clock(), name, make_callback(futures.emplace_back()));
  });
  directory::ShardContent content;
  for (int index = 0; index < names.names_size(); ++index) {
    const directory::CommitPointer commit = wait_for_result(futures[index]);
    if (!commit) throw HttpError(503, "this node reaches no majority, or is overloaded");
    content.values[names.names(index)] = {commit->ballot, commit->value};
  }
  return make_binary_response(directory::encode_registers(content));
}

HttpResponse install_shard(const DirectoryAccess& access, UploadBuffers& uploads,
                           const HttpRequest& request) {
  using directory::InstallResult;
  const uint32_t index = read_shard_index(request);
  proto::Installation message;
  const bool is_parsed =
      message.ParseFromString(uploads.take_upload(index, request.get_parameter("checksum")));
  std::optional<directory::ShardContent> content = directory::decode_registers(message.registers());
  if (!is_parsed || !content || message.timeline_id() == 0)
    throw HttpError(400, "the upload must be an Installation message");
  const directory::ShardInstallation installation{index, message.directory_id(),
                                                  message.timeline_id(), std::move(*content)};
  std::future<InstallResult> future;
  visit_replica(access, [&](directory::Replica& replica) {
    replica.install_shard(io::read_clock(), installation, make_callback(future));
  });
  const InstallResult result = wait_for_result(future);
  if (result == InstallResult::kWrongNode)
    throw HttpError(421, fmt::format("this node holds no replica of shard {}", index));
  if (result == InstallResult::kOtherDirectory)
    throw HttpError(409, "this node's disk is of another directory");
  // Otherwise the shard has a majority.
  return admin::make_json_response({{"installed", result == InstallResult::kInstalled}});
}

}  // namespace

void add_disk_routes(admin::AdminServer& server, const std::string& node_name,
                     const DirectoryAccess& access) {
  using admin::Method;
  server.add_route(Method::kPost, "/v1/initialize", std::bind_front(initialize_disk, access));
  // Registers hold the members' secrets, which neither a monitor's admin token nor the network must
  // reveal.
  server.add_sealed_route(node_name, "/v2/status", [access](const HttpRequest&) {
    return admin::make_json_response(format_directory_status(access.get_status()));
  });
  server.add_sealed_route(node_name, "/v2/register-reads", std::bind_front(read_registers, access));
  const std::string shard_path = "/v2/shards/([0-9]{1,4})";
  server.add_sealed_route(node_name, shard_path + "/registers",
                          std::bind_front(list_registers, access));
  const auto uploads = std::make_shared<UploadBuffers>();
  server.add_sealed_route(node_name, shard_path + "/upload", [uploads](const HttpRequest& request) {
    uploads->append_part(read_shard_index(request), request.get_parameter("checksum"),
                         request.get_integer_parameter("offset", INT_MAX), request.body);
    return admin::make_json_response(nlohmann::json::object());
  });
  server.add_sealed_route(node_name, shard_path + "/install",
                          [access, uploads](const HttpRequest& request) {
                            return install_shard(access, *uploads, request);
                          });
  server.add_privileged_route(
      Method::kGet, "/v1/shards/.*", [](const HttpRequest&) -> HttpResponse {
        throw HttpError(410,
                        "a backup or restore needs a `listcast` command of this node's release");
      });
}

}  // namespace listcast::node
