#include "fleet/revision_poll.h"

#include <algorithm>

#include "admin/visit_concurrently.h"

namespace listcast::fleet {

RevisionPoll::RevisionPoll(std::vector<SocketAddress> nodes)
    : nodes_(std::move(nodes)),
      reports_(nodes_.size()),
      requests_(std::async(std::launch::async, [this] {
        admin::visit_concurrently(nodes_.size(), [this](size_t index) { poll_node(index); });
      })) {}

void RevisionPoll::poll_node(size_t index) {
  std::optional<RevisionReport> report;
  std::string problem;
  try {
    report = fetch_revision(nodes_[index]);
  } catch (const std::exception& error) {
    problem = error.what();
  }
  const std::lock_guard lock(mutex_);
  reports_[index] = std::move(report);
  if (index == 0) first_error_ = std::move(problem);
  ++ended_count_;
  request_ended_.notify_all();
}

std::vector<NodeRevision> RevisionPoll::wait_for_answers(size_t count) {
  std::vector<NodeRevision> answers;
  std::unique_lock lock(mutex_);
  request_ended_.wait(lock, [&] {
    answers.clear();
    for (size_t index = 0; index < nodes_.size(); ++index) {
      if (const auto& report = reports_[index]) answers.push_back({nodes_[index], *report});
    }
    return answers.size() >= count || ended_count_ == nodes_.size();
  });
  if (answers.empty()) {
    throw admin::HttpError(
        503, "no directory node that stores the cluster file answers: " + first_error_);
  }
  std::ranges::stable_sort(answers, std::greater(), [](const NodeRevision& answer) {
    return std::pair(answer.report.version.revision, answer.report.is_confirmed);
  });
  return answers;
}

}  // namespace listcast::fleet
