#include "io/source_steering.h"

#include <linux/bpf.h>
#include <linux/if_ether.h>
#include <netinet/in.h>
#include <sys/syscall.h>

#include <vector>

namespace listcast::io {
namespace {

// As in SocketAddress, but with the port in network byte order.
struct RouteKey {
  explicit RouteKey(const SocketAddress& source) : ip(source.ip), port(htons(source.port)) {}

  std::array<uint8_t, 16> ip;
  uint16_t port;
};

uint64_t to_argument(const void* pointer) {
  return reinterpret_cast<uintptr_t>(pointer);
}

// The kernel requires every unused byte to be 0.
bpf_attr make_attributes() {
  bpf_attr attributes;
  std::memset(&attributes, 0, sizeof(attributes));
  return attributes;
}

int call_bpf(bpf_cmd command, bpf_attr& attributes) {
  return static_cast<int>(syscall(SYS_bpf, command, &attributes, sizeof(attributes)));
}

FileDescriptor create_map(bpf_map_type type, size_t key_size, size_t max_entry_count) {
  bpf_attr attributes = make_attributes();
  attributes.map_type = type;
  attributes.key_size = key_size;
  attributes.value_size = sizeof(uint32_t);
  attributes.max_entries = max_entry_count;
  attributes.map_flags = type == BPF_MAP_TYPE_HASH ? BPF_F_NO_PREALLOC : 0;
  return FileDescriptor(check_system_call(call_bpf(BPF_MAP_CREATE, attributes), "BPF_MAP_CREATE"));
}

// A null `value` deletes the entry.
int set_entry(const FileDescriptor& map, const void* key, const void* value) {
  bpf_attr attributes = make_attributes();
  attributes.map_fd = map.get();
  attributes.key = to_argument(key);
  attributes.value = to_argument(value);
  return call_bpf(value != nullptr ? BPF_MAP_UPDATE_ELEM : BPF_MAP_DELETE_ELEM, attributes);
}

// Assembled here, so that the build needs no compiler for BPF.
std::vector<bpf_insn> assemble_program(int route_map, int socket_map) {
  constexpr uint8_t kMove = BPF_ALU64 | BPF_MOV | BPF_X;
  constexpr uint8_t kSet = BPF_ALU64 | BPF_MOV | BPF_K;
  constexpr uint8_t kAdd = BPF_ALU64 | BPF_ADD | BPF_K;  // NOLINT(misc-redundant-expression)
  constexpr uint8_t kStore64 = BPF_ST | BPF_MEM | BPF_DW;
  constexpr uint8_t kSkipIfEqual = BPF_JMP | BPF_JEQ | BPF_K;
  constexpr uint8_t kCall = BPF_JMP | BPF_CALL;
  // It takes two instructions.
  constexpr uint8_t kLoadMap = BPF_LD | BPF_IMM | BPF_DW;
  constexpr uint8_t kContext = BPF_REG_6;
  constexpr uint8_t kStack = BPF_REG_10;
  // The offset of the RouteKey on the stack.
  constexpr int kKey = -24;
  return {{kMove, kContext, BPF_REG_1},
          {kStore64, kStack, 0, kKey},
          {kStore64, kStack, 0, kKey + 8},
          {kStore64, kStack, 0, kKey + 16},
          // The source address: 16 bytes at offset 8 of an IPv6 header...
          {kSet, BPF_REG_2, 0, 0, 8},
          {kMove, BPF_REG_3, kStack},
          {kAdd, BPF_REG_3, 0, 0, kKey},
          {kSet, BPF_REG_4, 0, 0, 16},
          {BPF_LDX | BPF_MEM | BPF_W, BPF_REG_0, kContext, offsetof(sk_reuseport_md, eth_protocol)},
          {kSkipIfEqual, BPF_REG_0, 0, 4, htons(ETH_P_IPV6)},
          // ...or 4 at offset 12 of an IPv4 header, behind the prefix ::ffff.
          {BPF_ST | BPF_MEM | BPF_H, kStack, 0, kKey + 10, 0xffff},
          {kSet, BPF_REG_2, 0, 0, 12},
          {kAdd, BPF_REG_3, 0, 0, 12},
          {kSet, BPF_REG_4, 0, 0, 4},
          {kSet, BPF_REG_5, 0, 0, BPF_HDR_START_NET},
          {kCall, 0, 0, 0, BPF_FUNC_skb_load_bytes_relative},
          // The source port.
          {kMove, BPF_REG_1, kContext},
          {kSet, BPF_REG_2, 0, 0, 0},
          {kMove, BPF_REG_3, kStack},
          {kAdd, BPF_REG_3, 0, 0, kKey + 16},
          {kSet, BPF_REG_4, 0, 0, 2},
          {kCall, 0, 0, 0, BPF_FUNC_skb_load_bytes},
          // The route.
          {kLoadMap, BPF_REG_1, BPF_PSEUDO_MAP_FD, 0, route_map},
          {},
          {kMove, BPF_REG_2, kStack},
          {kAdd, BPF_REG_2, 0, 0, kKey},
          {kCall, 0, 0, 0, BPF_FUNC_map_lookup_elem},
          {kSkipIfEqual, BPF_REG_0, 0, 6, 0},
          // Its socket.
          {kMove, BPF_REG_1, kContext},
          {kLoadMap, BPF_REG_2, BPF_PSEUDO_MAP_FD, 0, socket_map},
          {},
          {kMove, BPF_REG_3, BPF_REG_0},
          {kSet, BPF_REG_4, 0, 0, 0},
          {kCall, 0, 0, 0, BPF_FUNC_sk_select_reuseport},
          {kSet, BPF_REG_0, 0, 0, SK_PASS},
          {BPF_JMP | BPF_EXIT}};
}

}  // namespace

SourceSteering::SourceSteering(std::span<const UdpSocket* const> sockets, size_t max_route_count)
    : routes_(create_map(BPF_MAP_TYPE_HASH, sizeof(RouteKey), max_route_count)),
      sockets_(create_map(BPF_MAP_TYPE_REUSEPORT_SOCKARRAY, sizeof(uint32_t), sockets.size())) {
  for (uint32_t index = 0; index < sockets.size(); ++index) {
    const int descriptor = sockets[index]->get_descriptor();
    check_system_call(set_entry(sockets_, &index, &descriptor), "BPF_MAP_UPDATE_ELEM");
  }
  const std::vector<bpf_insn> instructions = assemble_program(routes_.get(), sockets_.get());
  bpf_attr attributes = make_attributes();
  attributes.prog_type = BPF_PROG_TYPE_SK_REUSEPORT;
  attributes.insns = to_argument(instructions.data());
  attributes.insn_cnt = instructions.size();
  attributes.license = to_argument("");
  const FileDescriptor program(
      check_system_call(call_bpf(BPF_PROG_LOAD, attributes), "BPF_PROG_LOAD"));
  const int descriptor = program.get();
  check_system_call(setsockopt(sockets.front()->get_descriptor(), SOL_SOCKET,
                               SO_ATTACH_REUSEPORT_EBPF, &descriptor, sizeof(descriptor)),
                    "SO_ATTACH_REUSEPORT_EBPF");
}

bool SourceSteering::add_route(const SocketAddress& source, uint32_t socket_index) const {
  const RouteKey key(source);
  return set_entry(routes_, &key, &socket_index) == 0;
}

void SourceSteering::remove_route(const SocketAddress& source) const {
  const RouteKey key(source);
  set_entry(routes_, &key, nullptr);
}

}  // namespace listcast::io
