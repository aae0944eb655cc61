#include "io/port_steering.h"

#include <linux/filter.h>

#include <algorithm>
#include <vector>

namespace listcast::io {
namespace {

// Appends a binary search for an accumulator value in [begin, end). Classic BPF has no tables, and
// its conditional jumps skip at most 255 instructions.
void append_search(const SteeringTable& table, uint32_t begin, uint32_t end,
                   std::vector<sock_filter>& program) {
  if (std::count(table.begin() + begin, table.begin() + end, table[begin]) == end - begin) {
    program.push_back({BPF_RET | BPF_K, 0, 0, table[begin]});
    return;
  }
  const uint32_t middle = (begin + end) / 2;
  program.push_back({BPF_JMP | BPF_JGE | BPF_K, 0, 1, middle});
  const size_t jump_index = program.size();
  program.push_back({BPF_JMP | BPF_JA});
  append_search(table, begin, middle, program);
  program[jump_index].k = program.size() - jump_index - 1;
  append_search(table, middle, end, program);
}

}  // namespace

bool steer_by_payload_byte(const UdpSocket& socket, size_t offset, const SteeringTable& table) {
  std::vector<sock_filter> program{{BPF_LD | BPF_B | BPF_ABS, 0, 0, static_cast<uint32_t>(offset)}};
  append_search(table, 0, table.size(), program);
  const sock_fprog filter{static_cast<uint16_t>(program.size()), program.data()};
  return setsockopt(socket.get_descriptor(), SOL_SOCKET, SO_ATTACH_REUSEPORT_CBPF, &filter,
                    sizeof(filter)) == 0;
}

}  // namespace listcast::io
