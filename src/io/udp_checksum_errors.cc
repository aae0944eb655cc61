#include "io/udp_checksum_errors.h"

#include <fstream>
#include <sstream>
#include <string>

namespace listcast::io {

uint64_t read_udp_checksum_error_count() {
  uint64_t total_count = 0;
  std::string name;
  uint64_t count = 0;
  // Each protocol has a line of names and a line of values.
  std::ifstream ipv4_file("/proc/thread-self/net/snmp");
  for (std::string names, values;
       std::getline(ipv4_file, names) && std::getline(ipv4_file, values);) {
    if (!names.starts_with("Udp:")) continue;
    std::istringstream name_stream(names.substr(4));
    std::istringstream value_stream(values.substr(4));
    while (name_stream >> name && value_stream >> count) {
      if (name == "InCsumErrors") total_count += count;
    }
  }
  for (std::ifstream ipv6_file("/proc/thread-self/net/snmp6"); ipv6_file >> name >> count;) {
    if (name == "Udp6InCsumErrors") total_count += count;
  }
  return total_count;
}

}  // namespace listcast::io
