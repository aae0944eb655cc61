#include "directory/record_database.h"

#include <SQLiteCpp/Database.h>
#include <fcntl.h>
#include <gmock/gmock.h>
#include <linux/magic.h>
#include <sched.h>
#include <sqlite3.h>
#include <sys/resource.h>
#include <sys/shm.h>
#include <sys/vfs.h>
#include <zlib.h>

#include <csignal>
#include <fstream>
#include <future>
#include <thread>

#include "base/time.h"
#include "directory/disk_storage.h"
#include "directory/replication.pb.h"
#include "io/file_descriptor.h"
#include "tests/support/known_issue.h"

namespace listcast::directory {
namespace {

namespace filesystem = std::filesystem;
using Entries = std::map<std::string, std::string>;

// Makes this process's writes fail beyond an offset.
class FileSizeLimit {
 public:
  explicit FileSizeLimit(rlim_t size) {
    ::getrlimit(RLIMIT_FSIZE, &original_);
    const rlimit limited{size, original_.rlim_max};
    std::signal(SIGXFSZ, SIG_IGN);
    ::setrlimit(RLIMIT_FSIZE, &limited);
  }
  ~FileSizeLimit() { ::setrlimit(RLIMIT_FSIZE, &original_); }

 private:
  rlimit original_{};
};

class RecordDatabaseTest : public ::testing::Test {
 protected:
  RecordDatabaseTest() {
    filesystem::create_directory(root);
    reopen();
  }
  ~RecordDatabaseTest() override {
    database.reset();
    filesystem::remove_all(root);
  }

  void reopen() {
    database.reset();
    database = std::make_unique<RecordDatabase>(data, marker, state);
  }

  static void copy_path(const filesystem::path& source, const filesystem::path& destination) {
    filesystem::remove_all(destination);
    filesystem::copy(source, destination, filesystem::copy_options::recursive);
  }

  uint64_t read_marker() const {
    return RestartMarker(marker, data).read_transaction_id().value_or(0);
  }

  void run_sql(const char* statement) {
    database.reset();
    SQLite::Database(file.string(), SQLite::OPEN_READWRITE).exec(statement);
  }

  const filesystem::path root =
      filesystem::temp_directory_path() / ("listcast-test-" + std::to_string(SystemRandom()()));
  const filesystem::path data = root / "data";
  const filesystem::path file = data / "directory.sqlite";
  const std::string marker = root;
  StoredState state;
  std::unique_ptr<RecordDatabase> database;
};

TEST_F(RecordDatabaseTest, MatchesAMapAcrossRestarts) {
  EXPECT_FALSE(state.is_current);
  SeededRandom random(1);
  Entries expected;
  for (int restart = 0; restart < 5; ++restart) {
    std::vector<StorageWrite> writes(40);
    for (auto& [key, value] : writes) {
      key = std::to_string(random.draw_below(30));
      expected.erase(key);
      if (random() % 3 != 0) value = expected[key] = std::string(random() % 2 * 9000, key[0]);
    }
    database->write_transaction(writes);
    reopen();
    EXPECT_EQ(state.entries, expected);
    EXPECT_TRUE(state.is_current);
  }
}

TEST_F(RecordDatabaseTest, OldEmptyOrRebootedDiskIsNotCurrent) {
  database->write_transaction({{"a", "1"}});
  copy_path(data, root / "old");
  database->write_transaction({{"a", "2"}});
  database.reset();
  copy_path(root / "old", data);
  for (int restart = 0; restart < 2; ++restart) {
    reopen();
    EXPECT_EQ(state.entries, (Entries{{"a", "1"}}));
    EXPECT_FALSE(state.is_current);
  }
  for (const bool is_reboot : {true, false}) {
    database->write_transaction({{"a", "3"}});
    database.reset();
    if (is_reboot) {
      RestartMarker(marker, data).clear();
    } else {
      filesystem::remove_all(data);
    }
    reopen();
    EXPECT_FALSE(state.is_current);
  }
}

class ReplacedDiskTest : public RecordDatabaseTest {
 protected:
  void write_node(uint64_t disk_id, uint64_t position) {
    proto::StoredNode node;
    node.set_disk_id(disk_id);
    node.set_position(position);
    database->write_transaction({{kNodeKey, node.SerializeAsString()}});
  }

  // Returns whether the files of `source` are reported as damaged, also after a further restart.
  bool is_damaged_copy(const filesystem::path& source) {
    database.reset();
    copy_path(source, data);
    reopen();
    const bool is_damaged = state.entries.contains(kDamageKey);
    reopen();
    EXPECT_EQ(state.entries.contains(kDamageKey), is_damaged);
    return is_damaged;
  }
};

TEST_F(ReplacedDiskTest, EarlierCopyOfTheSameDiskIsDamaged) {
  write_node(1, 5);
  copy_path(data, root / "old");
  write_node(1, 6);
  EXPECT_TRUE(is_damaged_copy(root / "old"));
}

TEST_F(ReplacedDiskTest, FileWithoutItsLogIsDamaged) {
  write_node(1, 5);
  reopen();
  write_node(1, 6);
  filesystem::create_directory(root / "file-only");
  filesystem::copy(file, root / "file-only");
  EXPECT_TRUE(is_damaged_copy(root / "file-only"));
}

TEST_F(ReplacedDiskTest, CopyThatLacksOnlyIdleWritesIsIntact) {
  write_node(1, 5);
  copy_path(data, root / "old");
  for (int count = 0; count < 2; ++count) write_node(1, 5);
  EXPECT_FALSE(is_damaged_copy(root / "old"));
}

TEST_F(ReplacedDiskTest, OriginalThatReturnsAfterAnotherDiskIsIntact) {
  write_node(1, 5);
  copy_path(data, root / "original");
  write_node(3, 9);
  EXPECT_FALSE(is_damaged_copy(root / "original"));
}

class ContainerTest : public ReplacedDiskTest {
 protected:
  void SetUp() override {
    if (!start_container()) GTEST_SKIP() << "an IPC namespace needs CAP_SYS_ADMIN";
    write_node(1, 5);
  }

  // Only the thread that attaches the marker's segment enters the namespace.
  bool start_container() {
    database.reset();
    return std::async(std::launch::async,
                      [&] {
                        if (::unshare(CLONE_NEWIPC) != 0) return false;
                        reopen();
                        return true;
                      })
        .get();
  }

  // Longer than the marker file's tolerance for its own writes.
  static void let_time_pass() { std::this_thread::sleep_for(200ms); }
};

TEST_F(ContainerTest, NewContainerFindsTheDiskCurrent) {
  // A stall of the test between its clock and its write is taken for a foreign change.
  int current_count = 0;
  for (int position = 6; position < 10; ++position) {
    let_time_pass();
    start_container();
    current_count += state.is_current;
    EXPECT_FALSE(state.entries.contains(kDamageKey));
    write_node(1, position);
  }
  EXPECT_GE(current_count, 3);
}

TEST_F(ContainerTest, CopiedDirectoryIsDamaged) {
  copy_path(data, root / "old");
  let_time_pass();
  write_node(1, 6);
  database.reset();
  copy_path(root / "old", data);
  for (int restart = 0; restart < 2; ++restart) {
    start_container();
    EXPECT_FALSE(state.is_current);
    EXPECT_TRUE(state.entries.contains(kDamageKey));
  }
}

TEST_F(ContainerTest, CopyOverTheFilesIsDamaged) {
  database.reset();
  copy_path(data, root / "old");
  let_time_pass();
  start_container();
  write_node(1, 6);
  database.reset();
  filesystem::copy(
      root / "old", data,
      filesystem::copy_options::overwrite_existing | filesystem::copy_options::recursive);
  start_container();
  EXPECT_TRUE(state.entries.contains(kDamageKey));
}

TEST_F(ContainerTest, OriginalThatReturnsAfterAnotherDiskIsIntactAndNotCurrent) {
  database.reset();
  filesystem::rename(data, root / "original");
  start_container();
  write_node(3, 9);
  let_time_pass();
  database.reset();
  filesystem::remove_all(data);
  filesystem::rename(root / "original", data);
  start_container();
  EXPECT_FALSE(state.is_current);
  EXPECT_FALSE(state.entries.contains(kDamageKey));
}

TEST_F(ContainerTest, RemountedVolumeIsNotCurrent) {
  struct statfs file_system {};
  ASSERT_EQ(::statfs(data.c_str(), &file_system), 0);
  if (file_system.f_type == TMPFS_MAGIC) GTEST_SKIP() << "tmpfs cannot drop a page";
  database.reset();
  const io::FileDescriptor marker_file(::open((data / "restart-marker").c_str(), O_RDONLY));
  ASSERT_EQ(::fsync(marker_file.get()), 0);
  ASSERT_EQ(::posix_fadvise(marker_file.get(), 0, 0, POSIX_FADV_DONTNEED), 0);
  start_container();
  EXPECT_FALSE(state.is_current);
  EXPECT_FALSE(state.entries.contains(kDamageKey));
}

TEST_F(RecordDatabaseTest, FileThatIsRestoredBesideALaterLogKeepsAllItsRecords) {
  // SQLite gives these characters a meaning in a URI.
  const filesystem::path directory = root / "a%41?b#c";
  const auto open_database = [&] {
    database.reset();
    database = std::make_unique<RecordDatabase>(directory, marker, state);
  };
  const auto write_records = [&](int count, size_t size) {
    std::vector<StorageWrite> writes(count);
    for (int index = 0; index < count; ++index)
      writes[index] = {std::to_string(index), std::string(size, 'x')};
    database->write_transaction(writes);
  };
  open_database();
  write_records(100, 300);
  open_database();
  const Entries expected = state.entries;
  database.reset();
  copy_path(directory, root / "backup");
  open_database();
  write_records(200, 900);
  open_database();
  write_records(10, 3000);
  filesystem::copy(directory / "directory.sqlite-wal", root / "backup");
  database.reset();
  copy_path(root / "backup", directory);

  for (int restart = 0; restart < 2; ++restart) {
    open_database();
    EXPECT_TRUE(state.entries == expected) << state.entries.size() << " records";
    EXPECT_FALSE(state.is_current);
  }
}

// The log holds every page of the new database, so its records are complete.
TEST_F(RecordDatabaseTest, LogOfAnEmptyStartDoesNotReplaceARestoredFile) {
  database->write_transaction({{"a", "1"}});
  database.reset();
  filesystem::rename(data, root / "backup");
  reopen();
  database->write_transaction({{"b", "2"}});
  filesystem::copy(data / "directory.sqlite-wal", root / "backup");
  database.reset();
  copy_path(root / "backup", data);
  for (int restart = 0; restart < 2; ++restart) {
    reopen();
    EXPECT_EQ(state.entries, (Entries{{"a", "1"}}));
    EXPECT_FALSE(state.is_current);
  }
}

// Release 0.4.0 stored no creation id.
class EarlierDatabaseTest : public RecordDatabaseTest {
 protected:
  void start_empty() {
    database.reset();
    earlier_database.reset();
    filesystem::remove(file);
    open_earlier_database();
    earlier_database->exec(
        "PRAGMA user_version = 1;"
        "CREATE TABLE records (id INTEGER PRIMARY KEY, key BLOB, value BLOB, checksum INTEGER);"
        "CREATE TABLE head (transaction_id INTEGER, previous_id INTEGER, checksum_sum INTEGER);"
        "INSERT INTO head VALUES (0, 0, 0)");
  }

  void open_earlier_database() {
    earlier_database.emplace(file.string(), SQLite::OPEN_READWRITE | SQLite::OPEN_CREATE);
    earlier_database->exec("PRAGMA locking_mode = EXCLUSIVE; PRAGMA journal_mode = WAL");
  }

  // As that release does.
  void write_record(const std::string& key, const std::string& value) {
    const std::string bytes = key + value;
    SQLite::Statement statement(*earlier_database, "REPLACE INTO records VALUES (?, ?, ?, ?)");
    statement.bind(1, static_cast<int64_t>(key.size()));
    statement.bind(2, key.data(), key.size());
    statement.bind(3, value.data(), value.size());
    statement.bind(4,
                   static_cast<int64_t>(crc32_z(key.size(), as_bytes(bytes).data(), bytes.size())));
    statement.exec();
    earlier_database->exec("UPDATE head SET checksum_sum = (SELECT sum(checksum) FROM records)");
  }

  void write_node(uint64_t lineage_id, uint64_t peer_lineage_id, uint64_t position,
                  uint64_t directory_id = 0) {
    proto::StoredNode node;
    node.set_lineage_id(lineage_id);
    node.set_position(position);
    node.set_directory_id(directory_id);
    node.add_peers()->mutable_seen_position()->set_lineage_id(peer_lineage_id);
    write_record(kNodeKey, node.SerializeAsString());
  }

  // Leaves the current log beside the file in `backup`.
  void restore_file(const filesystem::path& backup) {
    filesystem::copy(data / "directory.sqlite-wal", backup);
    database.reset();
    earlier_database.reset();
    copy_path(backup, data);
  }

  std::optional<SQLite::Database> earlier_database;
};

TEST_F(EarlierDatabaseTest, LogOfAnotherDatabaseIsRefusedAndChangesNothing) {
  // All nodes have started empty, or only this one, or the log is of another directory.
  for (const auto& [peer_lineage_id, position, directory_id] :
       {std::tuple(4, 200, 7), std::tuple(2, 50, 7), std::tuple(2, 200, 8)}) {
    start_empty();
    write_node(1, 2, 100, 7);
    write_record("a", "1");
    earlier_database.reset();
    copy_path(data, root / "backup");
    start_empty();
    write_node(3, peer_lineage_id, position, directory_id);
    restore_file(root / "backup");
    EXPECT_THAT([&] { reopen(); }, ::testing::ThrowsMessage<UnusableDatabaseError>(
                                       ::testing::HasSubstr("directory.sqlite-wal")));
    filesystem::remove(data / "directory.sqlite-wal");
    reopen();
    EXPECT_EQ(state.entries["a"], "1");
  }
}

TEST_F(EarlierDatabaseTest, OwnLogFromAfterARebootIsApplied) {
  start_empty();
  write_node(1, 2, 100);
  earlier_database.reset();
  copy_path(data, root / "backup");
  open_earlier_database();
  write_node(3, 2, 100);
  write_record("a", "1");
  restore_file(root / "backup");
  for (int restart = 0; restart < 2; ++restart) {
    reopen();
    EXPECT_EQ(state.entries["a"], "1");
  }
}

TEST_F(EarlierDatabaseTest, UpgradeKeepsTheDiskCurrent) {
  start_empty();
  write_record("a", "1");
  earlier_database->exec("UPDATE head SET transaction_id = 5");
  earlier_database.reset();
  RestartMarker(marker, data).write_transaction_id(5);
  for (int restart = 0; restart < 2; ++restart) {
    reopen();
    EXPECT_EQ(state.entries, (Entries{{"a", "1"}}));
    EXPECT_TRUE(state.is_current);
  }
}

TEST_F(EarlierDatabaseTest, LogOfAnotherUpgradedDatabaseIsDiscarded) {
  const auto write_upgraded = [&](const std::string& key) {
    start_empty();
    earlier_database.reset();
    reopen();
    database->write_transaction({{key, "1"}});
  };
  write_upgraded("a");
  database.reset();
  copy_path(data, root / "backup");
  write_upgraded("b");
  restore_file(root / "backup");
  reopen();
  EXPECT_EQ(state.entries, (Entries{{"a", "1"}}));
}

// Neither file names its database, and the node's peers have kept their disks.
TEST_F(EarlierDatabaseTest, KnownIssueLogOfRelease040WithAHigherPositionIsApplied) {
  start_empty();
  write_node(1, 2, 100);
  earlier_database.reset();
  copy_path(data, root / "backup");
  start_empty();
  write_node(3, 2, 200);
  restore_file(root / "backup");
  testing::expect_known_issue([&] { EXPECT_THROW(reopen(), UnusableDatabaseError); });
}

TEST_F(RecordDatabaseTest, OwnLogIsAppliedBeforeAndAfterTheFirstCheckpoint) {
  Entries expected;
  for (const std::string key : {"a", "b"}) {
    database->write_transaction({{key, "1"}});
    expected[key] = "1";
    copy_path(data, root / key);
    database.reset();
    copy_path(root / key, data);
    reopen();
    EXPECT_EQ(state.entries, expected);
    EXPECT_TRUE(state.is_current);
    reopen();
  }
}

TEST_F(RecordDatabaseTest, DamagedHeadRowInTheFileDiscardsNoLog) {
  database->write_transaction({{"a", "1"}});
  reopen();
  database->write_transaction({{"b", "2"}});
  copy_path(data, root / "crashed");
  // The row ends the third page.
  constexpr int kRowEnd = 3 * 4096;
  for (int offset = kRowEnd - 48; offset < kRowEnd; ++offset) {
    database.reset();
    copy_path(root / "crashed", data);
    std::fstream stream(file, std::ios::in | std::ios::out | std::ios::binary);
    const int byte = stream.seekg(offset).get();
    stream.seekp(offset).put(static_cast<char>(byte ^ 1));
    stream.close();
    reopen();
    EXPECT_EQ(state.entries, (Entries{{"a", "1"}, {"b", "2"}})) << offset;
  }
}

TEST_F(RecordDatabaseTest, MarkerIsErasedOnlyOnceItsDataDirectoryIsGone) {
  database->write_transaction({{"a", "1"}});
  database.reset();
  RestartMarker::erase_orphaned_segments(0);
  EXPECT_NE(read_marker(), 0);
  filesystem::remove_all(data);
  RestartMarker::erase_orphaned_segments(0);
  EXPECT_EQ(read_marker(), 0);
}

TEST_F(RecordDatabaseTest, StartKeepsTheMarkerOfANodeWhoseDirectoryIsNotVisible) {
  database->write_transaction({{"a", "1"}});
  database.reset();
  filesystem::rename(data, root / "hidden");
  EXPECT_EQ(RestartMarker(marker + " other", root).get_error(), "");
  filesystem::rename(root / "hidden", data);
  reopen();
  EXPECT_TRUE(state.is_current);
}

TEST_F(RecordDatabaseTest, DeletedOrReplacedFilesAreWrittenAgain) {
  const filesystem::path log = data / "directory.sqlite-wal";
  const std::vector<std::function<void()>> faults = {[&] { filesystem::remove(log); },
                                                     [&] { filesystem::remove(file); },
                                                     [&] { filesystem::remove_all(data); },
                                                     [&] {
                                                       std::ofstream(root / "other") << "other";
                                                       filesystem::rename(root / "other", file);
                                                     }};
  Entries expected;
  for (const auto& inject_fault : faults) {
    const std::string key = std::to_string(expected.size());
    database->write_transaction({{key + " before", expected[key + " before"] = "1"}});
    inject_fault();
    for (const char* suffix : {" after", " later"})
      database->write_transaction({{key + suffix, expected[key + suffix] = "2"}});
    // The copy is what a killed process leaves.
    copy_path(data, root / "copy");
    StoredState copied_state;
    const RecordDatabase copy(root / "copy", marker + " copy", copied_state);
    EXPECT_EQ(copied_state.entries, expected);
  }
  EXPECT_EQ(filesystem::file_size(data / "foreign-1.sqlite"), 5);
  reopen();
  EXPECT_TRUE(state.is_current);
}

TEST_F(RecordDatabaseTest, NoFlippedBitOfTheHeaderStopsTheNode) {
  database->write_transaction({{"a", "1"}});
  database.reset();
  copy_path(file, root / "intact");
  for (size_t offset = 16; offset < 100; ++offset) {
    const bool is_version = offset == 18 || (offset >= 60 && offset < 64);
    for (int bit = is_version ? 0 : 7; bit < 8; ++bit) {
      SCOPED_TRACE(std::to_string(offset) + ", bit " + std::to_string(bit));
      database.reset();
      copy_path(root / "intact", file);
      std::fstream stream(file, std::ios::in | std::ios::out);
      const int byte = stream.seekg(offset).get();
      stream.seekp(offset).put(static_cast<char>(byte ^ 1 << bit)).flush();
      ASSERT_NO_THROW(reopen());
      EXPECT_TRUE(!is_version || state.entries.contains("a"));
      ASSERT_NO_THROW(database->write_transaction({{"b", "2"}}));
    }
  }
}

TEST_F(RecordDatabaseTest, MarkerThatAnotherUserCanWriteIsRefused) {
  struct Segment {
    size_t size;
    int mode;
    uid_t owner;
  };
  const std::string name = marker + " foreign";
  const uid_t user = ::geteuid();
  for (const auto& [size, mode, owner] :
       {Segment{4096, 0666, user}, Segment{4096, 0600, user + 1}, Segment{1, 0600, user}}) {
    const int id = ::shmget(RestartMarker::compute_key(name), size, IPC_CREAT | IPC_EXCL | mode);
    shmid_ds status{};
    ASSERT_EQ(::shmctl(id, IPC_STAT, &status), 0);
    status.shm_perm.uid = owner;
    EXPECT_EQ(::shmctl(id, IPC_SET, &status), 0);
    EXPECT_THAT([&] { RecordDatabase(root / "other", name, state); },
                ::testing::ThrowsMessage<std::runtime_error>(::testing::HasSubstr("ipcrm")));
    ::shmctl(id, IPC_RMID, nullptr);
  }
}

TEST_F(RecordDatabaseTest, CrashBetweenCommitAndMarkerLeavesTheDiskCurrent) {
  database->write_transaction({{"a", "1"}});
  const uint64_t saved_id = read_marker();
  for (const char* value : {"2", "3"}) {
    database->write_transaction({{"a", value}});
    database.reset();
    RestartMarker(marker, data).write_transaction_id(saved_id);
    reopen();
    EXPECT_TRUE(state.is_current);
  }
}

TEST_F(RecordDatabaseTest, AlteredOrMissingRecordIsDetected) {
  for (const char* statement : {"UPDATE records SET value = 'x' WHERE value = CAST('1' AS BLOB)",
                                "DELETE FROM records WHERE value = CAST('1' AS BLOB)"}) {
    database->write_transaction({{"a", "1"}, {"b", "2"}});
    run_sql(statement);
    reopen();
    EXPECT_FALSE(state.is_current);
    EXPECT_NE(database->get_damage(), "");
    EXPECT_EQ(state.entries, (Entries{{"b", "2"}, {kDamageKey, ""}}));
    // The repair has made the file consistent, and the process dies before its first write.
    reopen();
    EXPECT_TRUE(state.entries.contains(kDamageKey));
    database->write_transaction({{kDamageKey}});
  }
}

TEST_F(RecordDatabaseTest, RandomFileDamageNeverYieldsAWrongCurrentState) {
  Entries expected;
  std::vector<StorageWrite> writes;
  for (char key = 'a'; key <= 'z'; ++key) {
    writes.push_back({{key}, expected[{key}] = std::string(700, key)});
  }
  database->write_transaction(writes);
  database.reset();
  copy_path(file, root / "intact");
  const uint64_t saved_id = read_marker();
  SeededRandom random(1);
  const size_t size = filesystem::file_size(file);
  for (int iteration = 0; iteration < 40; ++iteration) {
    database.reset();
    copy_path(root / "intact", file);
    RestartMarker(marker, data).write_transaction_id(saved_id);
    // Page headers are the most fragile part. Bytes 60 to 63 hold the format version.
    const size_t offset =
        iteration % 2 == 0 ? random() % size : random() % size / 4096 * 4096 + random() % 24;
    Bytes noise(1 + random() % 30);
    random.fill(noise);
    std::fstream(file, std::ios::in | std::ios::out).seekp(offset) << as_text(noise);
    if (iteration % 10 == 9) filesystem::resize_file(file, offset);
    reopen();
    EXPECT_TRUE(!state.is_current || state.entries == expected) << "offset " << offset;
    const bool is_damage_reported = state.entries.erase(kDamageKey) > 0;
    EXPECT_TRUE(is_damage_reported || state.entries.empty() || state.entries == expected);
    EXPECT_THAT(state.entries, ::testing::IsSubsetOf(expected));
    database->write_transaction(writes);
  }
}

TEST_F(RecordDatabaseTest, UnknownVersionAndSecondProcessAreRefused) {
  database->write_transaction({{"a", "1"}});
  EXPECT_THROW(RecordDatabase(data, marker, state), UnusableDatabaseError);
  run_sql("PRAGMA user_version = 2");
  EXPECT_THAT([&] { reopen(); },
              ::testing::ThrowsMessage<UnusableDatabaseError>(::testing::HasSubstr("version 2")));
}

TEST_F(RecordDatabaseTest, FailedCheckpointFailsTheWrite) {
  constexpr size_t kMebibyte = 1 << 20;
  const auto write_mebibytes = [&](const std::string& prefix, int count) {
    for (int index = 0; index < count; ++index)
      database->write_transaction({{prefix + std::to_string(index), std::string(kMebibyte, 'x')}});
  };
  write_mebibytes("a", 20);
  reopen();
  // The log has room for all writes, and the database cannot take them.
  const FileSizeLimit limit(24 * kMebibyte);
  EXPECT_THROW(write_mebibytes("b", 18), std::runtime_error);
}

TEST_F(RecordDatabaseTest, FailedWriteIsReportedAndForcesRecovery) {
  database->write_transaction({{"a", "1"}});
  std::promise<uint64_t> completion;
  std::promise<std::string> failure;
  {
    const FileSizeLimit limit(1 << 20);
    DiskStorage storage(std::move(database),
                        {[&](uint64_t sequence) { completion.set_value(sequence); },
                         [&](const std::string& error) { failure.set_value(error); }});
    storage.write_batch(1, {{"b", "2"}});
    EXPECT_EQ(completion.get_future().get(), 1);
    storage.write_batch(2, {{"a", "3"}, {"c", std::string(2 << 20, 'x')}});
    EXPECT_NE(failure.get_future().get(), "");
  }
  reopen();
  EXPECT_FALSE(state.is_current);
  EXPECT_EQ(state.entries, (Entries{{"a", "1"}, {"b", "2"}}));
}

}  // namespace
}  // namespace listcast::directory
