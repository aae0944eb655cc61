// Mutates backup files, both whole and behind a valid checksum.
#include "directory/backup_file.h"
#include "tests/fuzz/fuzz_target.h"

namespace listcast::fuzz {
namespace {

std::vector<Bytes> make_backups() {
  directory::proto::CallValue value;
  value.set_version(7);
  value.add_members()->set_incarnation(1);
  value.add_revocations()->set_end_ms(2);
  value.add_events()->set_identity("alice");
  directory::Backup backup{"test", 3, {"key"}, 4, /*shard_count=*/2};
  backup.shards[1].content.values["call"] = {{8, 9},
                                             directory::parse_value(value.SerializeAsString())};
  const std::string file = directory::encode_backup(backup);
  const size_t header_size = directory::frame_backup("").size() - sizeof(Key);
  return {copy_bytes(file),
          copy_bytes(file.substr(header_size, file.size() - header_size - sizeof(Key)))};
}

void parse_backup(ByteView input) {
  for (const std::string& file :
       {std::string(as_text(input)), directory::frame_backup(as_text(input))}) {
    std::string encoded;
    try {
      encoded = directory::encode_backup(directory::decode_backup(file));
    } catch (const directory::BackupError&) {
      continue;
    }
    check_property(directory::encode_backup(directory::decode_backup(encoded)) == encoded,
                   "an accepted backup survives a round trip");
  }
}

[[maybe_unused]] const bool kIsRegistered = register_target("backup", {make_backups, parse_backup});

}  // namespace
}  // namespace listcast::fuzz
