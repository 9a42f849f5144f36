#include "runtime/system/process_usage.h"

#include <unistd.h>

#include <fstream>
#include <sstream>

#include "runtime/system/system.h"

namespace tickwire {
namespace {

// Returns the fields of a process's or thread's `stat` that follow the command's name.
std::istringstream read_stat_fields(const std::filesystem::path& directory) {
  std::string line;
  std::getline(std::ifstream(directory / "stat"), line);
  return std::istringstream(line.substr(line.rfind(')') + 1));
}

}  // namespace

Duration read_process_cpu_time(pid_t pid) {
  clockid_t clock{};
  timespec cpu_time{};
  if (clock_getcpuclockid(pid, &clock) == 0) {
    clock_gettime(clock, &cpu_time);
  }
  return from_timespec(cpu_time);
}

ProcessUsage read_process_usage(pid_t pid) {
  std::uint64_t total_page_count = 0;
  std::uint64_t resident_page_count = 0;
  std::ifstream("/proc/" + std::to_string(pid) + "/statm") >> total_page_count >>
      resident_page_count;
  return {read_process_cpu_time(pid), resident_page_count * sysconf(_SC_PAGESIZE)};
}

ProcessUsage read_descendant_usage(pid_t pid, bool reads_memory) {
  constexpr int kFieldsBeforeChildTimes = 13;  // After the command's name.
  ProcessUsage usage;
  for (const pid_t child : list_child_processes(pid)) {
    const std::string directory = "/proc/" + std::to_string(child);
    std::string word;
    std::istringstream fields = read_stat_fields(directory);
    for (int index = 0; index < kFieldsBeforeChildTimes; ++index) {
      fields >> word;
    }
    std::int64_t user_tick_count = 0;
    std::int64_t system_tick_count = 0;
    fields >> user_tick_count >> system_tick_count;
    std::ifstream mappings(reads_memory ? directory + "/smaps_rollup" : "");
    while (mappings >> word && word != "Pss:") {
    }
    std::uint64_t proportional_kib = 0;
    mappings >> proportional_kib;
    usage += {read_process_cpu_time(child) +
                  (user_tick_count + system_tick_count) * Duration(1s) / sysconf(_SC_CLK_TCK),
              proportional_kib * 1024};
    usage += read_descendant_usage(child, reads_memory);
  }
  return usage;
}

std::vector<pid_t> list_child_processes(pid_t pid) {
  std::vector<pid_t> children;
  for (const std::filesystem::path& thread : list_thread_directories(pid)) {
    std::ifstream file(thread / "children");
    file.imbue(std::locale::classic());  // A space may be another locale's digit separator.
    for (pid_t child = 0; file >> child;) {
      children.push_back(child);
    }
  }
  return children;
}

std::vector<std::filesystem::path> list_thread_directories(pid_t pid) {
  std::vector<std::filesystem::path> directories;
  std::error_code error;
  for (std::filesystem::directory_iterator entry("/proc/" + std::to_string(pid) + "/task", error);
       entry != end(entry); entry.increment(error)) {
    directories.push_back(entry->path());
  }
  return directories;
}

std::vector<pid_t> list_runnable_threads(pid_t pid) {
  std::vector<pid_t> thread_ids;
  for (const std::filesystem::path& thread : list_thread_directories(pid)) {
    if (char state = 0; read_stat_fields(thread) >> state && state == 'R') {
      thread_ids.push_back(std::stoi(thread.filename()));
    }
  }
  return thread_ids;
}

}  // namespace tickwire
