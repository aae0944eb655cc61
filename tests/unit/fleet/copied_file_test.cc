#include <fmt/format.h>
#include <gmock/gmock.h>

#include "cluster/config_error.h"
#include "cluster/config_history.h"
#include "cluster/config_source.h"
#include "fleet/config_change.h"
#include "fleet/config_codec.h"
#include "io/temporary_directory.h"
#include "tests/support/known_issue.h"
#include "tests/unit/discovery/test_cluster.h"

namespace listcast::fleet {
namespace {

using cluster::ClusterConfig;
using cluster::ConfigSource;
using cluster::FilePointer;
using cluster::VersionedConfig;

// A stored file, and the files of three directory nodes.
class Fleet {
 public:
  static constexpr size_t kNodeCount = 3;

  Fleet() {
    for (size_t index = 0; index < kNodeCount; ++index) {
      cluster::save_versioned_config(get_file(index), state_.file);
      restart_node(index);
    }
    register_relay();
  }

  const VersionedConfig& get_stored_file() const { return state_.file; }
  ConfigSource& get_source(size_t index) { return *sources_[index]; }
  size_t get_registration_count() const { return registration_count_; }

  void restart_node(size_t index) {
    const std::string& name = generated_.config.directories[index].name;
    sources_[index] =
        std::make_unique<ConfigSource>(get_file(index), directory_.get_path() / name, name);
    sources_[index]->adopt_config(sources_[index]->get_state().files.followed);
  }

  void register_relay() {
    ++registration_count_;
    store_change(NodeChange{
        .registration = {.name = "r" + std::to_string(registration_count_),
                         .site = "site-0",
                         .host = {SocketAddress::from_ipv4(0x0b000000 + registration_count_, 0)}}});
  }

  // Returns whether the node has accepted the file. Otherwise the previous one is put back.
  bool copy_file(size_t index, const VersionedConfig& file) {
    const VersionedConfig previous = cluster::load_versioned_config(get_file(index));
    cluster::save_versioned_config(get_file(index), file);
    try {
      sources_[index]->run_reload([] {});
      return true;
    } catch (const cluster::ConfigError&) {
      cluster::save_versioned_config(get_file(index), previous);
      return false;
    }
  }

  // The node gets `file` while it is down, and asks the directory at its start.
  void start_node(size_t index, const VersionedConfig& file) {
    cluster::save_versioned_config(get_file(index), file);
    restart_node(index);
    sources_[index]->adopt_config(std::make_shared<VersionedConfig>(state_.file));
  }

  // Release 0.6.0 writes no base.
  void write_unversioned_followed_file(size_t index) {
    const std::filesystem::path path =
        directory_.get_path() / generated_.config.directories[index].name / "followed-cluster.toml";
    cluster::save_versioned_config(path, {state_.file.config});
  }

  void restore_file(const VersionedConfig& backup) { state_.file = backup; }

  // The node has to run the stored file, report its own, and store nothing, also after a restart.
  void expect_refusal(size_t index, const std::string& cause) {
    const VersionedConfig stored = state_.file;
    for (int count = 0; count < 2; ++count) {
      EXPECT_TRUE(sources_[index]->load_config() == stored.config);
      EXPECT_THAT([&] { sources_[index]->run_reload([] {}); },
                  ::testing::ThrowsMessage<cluster::ConfigError>(::testing::HasSubstr(cause)));
      submit_edits(index);
      EXPECT_TRUE(state_.file == stored);
      restart_node(index);
    }
  }

  void follow_directory(size_t index) {
    sources_[index]->offer_config(std::make_shared<VersionedConfig>(state_.file));
    sources_[index]->run_reload([] {});
  }

  void submit_edits(size_t index) {
    const cluster::Selection selection =
        sources_[index]->preview_config(std::make_shared<VersionedConfig>(state_.file));
    if (selection.source != cluster::Selection::Source::kMerge) return;
    const FilePointer installed = sources_[index]->get_state().files.installed;
    store_change(WholeFileChange{
        {selection.config, {}, {cluster::compute_version(installed->config)}}, state_.file.base});
  }

  void store_file(const ClusterConfig& config) {
    store_change(
        WholeFileChange{{config, {}, {cluster::compute_version(config)}}, state_.file.base});
  }

 private:
  std::filesystem::path get_file(size_t index) const {
    return directory_.get_path() / fmt::format("{}.toml", index);
  }

  void store_change(ConfigChange change) {
    const ChangeContext context{std::make_shared<ClusterConfig>(state_.file.config),
                                generated_.keys, /*is_stored=*/true};
    const ChangeOutcome error = apply_changes({std::move(change)}, context, state_).front();
    EXPECT_FALSE(error) << error->what();
    state_.file = decompress_config(compress_config(state_.file));
  }

  // Writes to a disk would take most of the time.
  const io::TemporaryDirectory directory_{"/dev/shm"};
  const cluster::GeneratedCluster generated_ = discovery::make_cluster(kNodeCount, 4);
  StoredState state_{cluster::make_base_config(generated_.config)};
  std::array<std::unique_ptr<ConfigSource>, kNodeCount> sources_;
  uint32_t registration_count_ = 0;
};

// The operator raises the weight of another relay in each edit, and may or may not fetch first.
TEST(CopiedFileTest, AcceptedEditsAndRegistrationsAreAllStored) {
  size_t accepted_count = 0;
  for (uint64_t seed = 0; seed < 60; ++seed) {
    SCOPED_TRACE(seed);
    SeededRandom random(seed);
    Fleet fleet;
    VersionedConfig file = *fleet.get_source(0).get_state().files.installed;
    const size_t relay_count = file.config.relays.size();
    size_t edit_count = 0;
    size_t accepted_edit_count = 0;
    const auto has_accepted_edits = [&](const ClusterConfig& config) {
      return std::all_of(config.relays.begin(), config.relays.begin() + accepted_edit_count,
                         [](const cluster::RelayNode& relay) { return relay.weight == 2; });
    };
    for (int step = 0; step < 30 && edit_count < relay_count; ++step) {
      const size_t index = random.draw_below(Fleet::kNodeCount);
      switch (random.draw_below(6)) {
        case 0:
          fleet.register_relay();
          break;
        case 1:
          fleet.restart_node(index);
          break;
        case 2:
          fleet.follow_directory(index);
          break;
        case 3:
          fleet.submit_edits(index);
          break;
        case 4:
          file = {fleet.get_stored_file().config, fleet.get_stored_file().base};
          for (size_t edit = 0; edit < edit_count; ++edit) file.config.relays[edit].weight = 2;
          if (file.is_edited()) ++file.config.revision;
          break;
        default:
          file.config.relays[edit_count++].weight = 2;
          ++file.config.revision;
          if (!fleet.copy_file(index, file)) break;
          ++accepted_count;
          accepted_edit_count = edit_count;
          ASSERT_TRUE(has_accepted_edits(fleet.get_source(index).load_config()));
      }
    }
    for (size_t index = 0; index < Fleet::kNodeCount; ++index) fleet.submit_edits(index);
    const ClusterConfig& stored = fleet.get_stored_file().config;
    ASSERT_TRUE(has_accepted_edits(stored));
    ASSERT_EQ(stored.relays.size(), relay_count + fleet.get_registration_count());
    for (size_t index = 0; index < Fleet::kNodeCount; ++index) {
      fleet.follow_directory(index);
      ASSERT_TRUE(fleet.get_source(index).load_config() == stored);
    }
  }
  EXPECT_GT(accepted_count, 200);
}

TEST(CopiedFileTest, NodeThatWasDownDoesNotRepeatAnEditThatHasBeenUndone) {
  Fleet fleet;
  for (const size_t index : {0, 1}) fleet.follow_directory(index);
  VersionedConfig file = fleet.get_stored_file();
  file.config.relays[0].weight = 2;
  for (const size_t index : {0, 1}) ASSERT_TRUE(fleet.copy_file(index, file));
  fleet.submit_edits(0);
  ClusterConfig undone = fleet.get_stored_file().config;
  ASSERT_EQ(std::exchange(undone.relays[0].weight, 1), 2);
  fleet.store_file(undone);
  fleet.restart_node(1);
  fleet.submit_edits(1);
  EXPECT_EQ(fleet.get_stored_file().config.relays[0].weight, 1);
}

// Returns an operator's edit of `file`.
VersionedConfig edit_weight(VersionedConfig file, size_t relay_index, uint32_t weight,
                            uint32_t revision_step = 1) {
  file.config.relays[relay_index].weight = weight;
  file.config.revision += revision_step;
  file.merged_files.clear();
  file.undo_records.clear();
  return file;
}

TEST(CopiedFileTest, RestartOnAnEarlierFileUndoesNothing) {
  // An edit by hand need not raise the revision.
  for (const uint32_t revision_step : {1, 0}) {
    for (const size_t earlier_index : {0, 1}) {
      Fleet fleet;
      fleet.follow_directory(0);
      std::vector files{edit_weight(fleet.get_stored_file(), 0, 1, 0)};
      for (size_t index = 0; index < 2; ++index) {
        files.push_back(edit_weight(files.back(), index, 2, revision_step));
        ASSERT_TRUE(fleet.copy_file(0, files.back()));
        fleet.submit_edits(0);
        fleet.follow_directory(0);
      }
      fleet.start_node(0, files[earlier_index]);
      fleet.expect_refusal(0, "is older than");
      ASSERT_TRUE(fleet.copy_file(0, edit_weight(files.back(), 1, 1)));
      fleet.submit_edits(0);
      EXPECT_EQ(fleet.get_stored_file().config.relays[1].weight, 1);
    }
  }
}

TEST(CopiedFileTest, UpgradeStoresNoFileThatLacksRegisteredNodes) {
  for (const uint32_t revision_step : {0, 1}) {
    Fleet fleet;
    fleet.follow_directory(0);
    fleet.write_unversioned_followed_file(0);
    VersionedConfig file{fleet.get_stored_file().config};
    file.config.relays.pop_back();
    file.config.revision += revision_step;
    fleet.start_node(0, file);
    fleet.expect_refusal(0, "may lack changes");
  }
}

TEST(CopiedFileTest, ReturningNodeDoesNotStoreACopyThatALaterOneHasReplaced) {
  Fleet fleet;
  for (const size_t index : {0, 1}) fleet.follow_directory(index);
  const VersionedConfig file = edit_weight(fleet.get_stored_file(), 0, 2);
  ASSERT_TRUE(fleet.copy_file(0, file));
  ASSERT_TRUE(fleet.copy_file(1, edit_weight(file, 0, 1)));
  fleet.submit_edits(1);
  fleet.start_node(0, file);
  fleet.expect_refusal(0, "has stored a later file");
}

TEST(CopiedFileTest, NodeThatSkippedTheBaseDoesNotMergeWithAnotherRevision) {
  for (const bool has_followed : {true, false}) {
    Fleet fleet;
    if (has_followed) fleet.follow_directory(0);
    fleet.store_file(edit_weight(fleet.get_stored_file(), 0, 2).config);
    const VersionedConfig file = edit_weight(fleet.get_stored_file(), 1, 2);
    fleet.store_file(edit_weight(fleet.get_stored_file(), 0, 1).config);
    // As a directory node of release 0.6.0 stores it.
    VersionedConfig stored = fleet.get_stored_file();
    stored.undo_records.clear();
    fleet.restore_file(stored);
    fleet.start_node(0, file);
    fleet.expect_refusal(0, "may lack changes");
  }
}

TEST(CopiedFileTest, NodeThatSkippedTheBaseStoresOnlyTheEditsOfItsCopy) {
  Fleet fleet;
  fleet.follow_directory(0);
  fleet.store_file(edit_weight(fleet.get_stored_file(), 0, 2).config);
  ASSERT_TRUE(fleet.copy_file(0, edit_weight(fleet.get_stored_file(), 1, 2)));
  fleet.store_file(edit_weight(fleet.get_stored_file(), 0, 1).config);
  fleet.register_relay();
  fleet.submit_edits(0);
  EXPECT_EQ(fleet.get_stored_file().config.relays[0].weight, 1);
  EXPECT_EQ(fleet.get_stored_file().config.relays[1].weight, 2);
}

TEST(CopiedFileTest, HistoryHasOnlyTheRecentRevisions) {
  Fleet fleet;
  std::vector<ClusterConfig> configs;
  for (uint32_t step = 0; step < 60; ++step) {
    configs.push_back(fleet.get_stored_file().config);
    step % 3 == 0
        ? fleet.register_relay()
        : fleet.store_file(edit_weight(fleet.get_stored_file(), step % 4, step + 1).config);
  }
  for (size_t age = 1; age <= configs.size(); ++age) {
    const ClusterConfig& config = configs[configs.size() - age];
    const auto result =
        cluster::find_earlier_config(fleet.get_stored_file(), cluster::compute_version(config));
    EXPECT_TRUE(result ? *result == config && age < 40 : age > 15) << age;
  }
}

TEST(CopiedFileTest, NodeThatSkippedTheBaseMergesWithLaterRegistrations) {
  Fleet fleet;
  const VersionedConfig file = edit_weight(fleet.get_stored_file(), 0, 2);
  fleet.register_relay();
  fleet.start_node(0, file);
  fleet.submit_edits(0);
  EXPECT_EQ(fleet.get_stored_file().config.relays[0].weight, 2);
  EXPECT_EQ(fleet.get_stored_file().config.relays.size(), file.config.relays.size() + 1);
}

TEST(CopiedFileTest, FileOfLostRevisionsErasesNothingThatWasAppliedSinceTheRestore) {
  for (const bool has_applied : {true, false}) {
    Fleet fleet;
    fleet.store_file(edit_weight(fleet.get_stored_file(), 1, 2).config);
    const VersionedConfig backup = fleet.get_stored_file();
    for (int count = 0; count < 3; ++count) fleet.register_relay();
    const VersionedConfig lost_file = fleet.get_stored_file();
    fleet.restore_file(backup);
    if (has_applied) fleet.store_file(edit_weight(backup, 0, 2).config);
    fleet.follow_directory(0);
    fleet.start_node(0, lost_file);
    if (has_applied) {
      fleet.expect_refusal(0, "since a restore");
    } else {
      fleet.submit_edits(0);
      EXPECT_TRUE(fleet.get_stored_file().config == lost_file.config);
    }
  }
}

TEST(CopiedFileTest, KnownIssueReturningNodeStoresAReplacedCopyOfTheSameRevision) {
  Fleet fleet;
  for (const size_t index : {0, 1}) fleet.follow_directory(index);
  const VersionedConfig file = edit_weight(fleet.get_stored_file(), 0, 2);
  ASSERT_TRUE(fleet.copy_file(0, file));
  ASSERT_TRUE(fleet.copy_file(1, edit_weight(file, 0, 1, 0)));
  fleet.submit_edits(1);
  fleet.start_node(0, file);
  fleet.submit_edits(0);
  testing::expect_known_issue(
      [&] { EXPECT_EQ(fleet.get_stored_file().config.relays[0].weight, 1); });
}

TEST(CopiedFileTest, KnownIssueFileOfLostRevisionsKeepsTheRegistrationsSinceTheRestore) {
  Fleet fleet;
  const VersionedConfig backup = fleet.get_stored_file();
  for (int count = 0; count < 3; ++count) fleet.register_relay();
  const VersionedConfig lost_file = fleet.get_stored_file();
  fleet.restore_file(backup);
  fleet.register_relay();
  fleet.follow_directory(0);
  ASSERT_TRUE(fleet.copy_file(0, lost_file));
  fleet.submit_edits(0);
  testing::expect_known_issue([&] {
    EXPECT_EQ(fleet.get_stored_file().config.relays.size(), lost_file.config.relays.size() + 1);
  });
}

TEST(CopiedFileTest, FileWithoutABaseHasToListTheRegisteredNodes) {
  Fleet fleet;
  fleet.follow_directory(0);
  VersionedConfig file{fleet.get_stored_file().config};
  file.config.revision = 9;
  const cluster::RelayNode registered = file.config.relays.back();
  file.config.relays.pop_back();
  EXPECT_FALSE(fleet.copy_file(0, file));
  file.config.relays.push_back(registered);
  EXPECT_TRUE(fleet.copy_file(0, file));
}

TEST(CopiedFileTest, RefusedOfferIsNotWritten) {
  Fleet fleet;
  ConfigSource& source = fleet.get_source(0);
  source.offer_config(std::make_shared<VersionedConfig>(fleet.get_stored_file()));
  EXPECT_THROW(source.run_reload([] { throw std::runtime_error("refused"); }), std::runtime_error);
  EXPECT_TRUE(source.get_state().is_offer_refused);
  fleet.restart_node(0);
  EXPECT_EQ(fleet.get_source(0).load_config().revision, 0);
}

TEST(VersionedConfigTest, BaseSurvivesAnEditorsLineEndings) {
  const VersionedConfig file = cluster::make_base_config(discovery::make_cluster(1, 1).config);
  std::string text = "\xef\xbb\xbf";
  for (const char character : cluster::format_versioned_config(file))
    text += character == '\n' ? " \r\n" : std::string(1, character);
  EXPECT_TRUE(cluster::parse_versioned_config(text, "") == file);
}

}  // namespace
}  // namespace listcast::fleet
