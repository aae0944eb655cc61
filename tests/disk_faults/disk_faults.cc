// A preloaded library that makes SQLite's disk fail while a file exists in DISK_FAULT_DIRECTORY:
//   full   writes fail with ENOSPC
//   sync   fdatasync and fsync fail with EIO
//   hang   all three block
#include <dlfcn.h>
#include <unistd.h>

#include <cerrno>
#include <cstdlib>
#include <string>

namespace {

bool has_fault(const char* fault_name) {
  const char* directory = std::getenv("DISK_FAULT_DIRECTORY");
  return directory != nullptr &&
         access((std::string(directory) + "/" + fault_name).c_str(), F_OK) == 0;
}

template <typename Result, typename... Arguments>
Result call_unless_faulty(const char* function_name, const char* fault_name, int error,
                          Arguments... arguments) {
  while (has_fault("hang")) usleep(10'000);
  if (has_fault(fault_name)) {
    errno = error;
    return -1;
  }
  return reinterpret_cast<Result (*)(Arguments...)>(dlsym(RTLD_NEXT, function_name))(arguments...);
}

}  // namespace

extern "C" {

ssize_t pwrite64(int descriptor, const void* bytes, size_t size, off64_t offset) {
  return call_unless_faulty<ssize_t>("pwrite64", "full", ENOSPC, descriptor, bytes, size, offset);
}

int fdatasync(int descriptor) {
  return call_unless_faulty<int>("fdatasync", "sync", EIO, descriptor);
}

int fsync(int descriptor) {
  return call_unless_faulty<int>("fsync", "sync", EIO, descriptor);
}

}  // extern "C"
