// The cost of making one small batch of journal records durable, by method. The files are in
// TMPDIR. journal/journal-sync.md has the results.
#include <benchmark/benchmark.h>
#include <fcntl.h>
#include <sys/resource.h>
#include <unistd.h>

#include "runtime/system/system.h"
#include "runtime/system/temporary_directory.h"

namespace tickwire {
namespace {

constexpr std::size_t kBlockBytes = 4096;
constexpr std::size_t kBatchBytes = 3000;
constexpr int kCommitCount = 2000;

enum class Preparation : std::uint8_t { kNone, kFallocate, kWriteZeros };

alignas(kBlockBytes) const std::array<std::byte, 1 << 20> kZeros{};

long count_context_switches() {
  rusage usage{};
  getrusage(RUSAGE_THREAD, &usage);
  return usage.ru_nvcsw;
}

void prepare_file(const FileDescriptor& file, Preparation preparation) {
  constexpr std::size_t kFileBytes = kCommitCount * kBatchBytes + 2 * kBlockBytes;
  if (preparation == Preparation::kFallocate) {
    check(fallocate(file.get(), 0, 0, kFileBytes) == 0, "fallocate failed");
  }
  for (std::size_t size = 0; preparation == Preparation::kWriteZeros && size < kFileBytes;
       size += kZeros.size()) {
    check(write_all(file, kZeros, "the benchmark's file").is_ok(), "cannot write zeros");
  }
  fsync(file.get());
}

// Direct I/O writes whole blocks, so it writes the previous batch's last block again.
void commit_batches(benchmark::State& state, Preparation preparation, int flags) {
  const auto directory = *TemporaryDirectory::create();
  const std::string path = directory->get_path() / "journal";
  const FileDescriptor file(open(path.c_str(), O_WRONLY | O_CREAT | flags, 0600));
  prepare_file(file, preparation);
  const std::size_t alignment = (flags & O_DIRECT) != 0 ? kBlockBytes : 1;
  const long earlier_switch_count = count_context_switches();
  std::size_t offset = 0;
  for ([[maybe_unused]] auto iteration : state) {
    const std::size_t start = offset / alignment * alignment;
    offset += kBatchBytes;
    const std::size_t size = (offset - start + alignment - 1) / alignment * alignment;
    check(pwrite(file.get(), kZeros.data(), size, static_cast<off_t>(start)) > 0, "pwrite failed");
    check((flags & O_DSYNC) != 0 || fdatasync(file.get()) == 0, "fdatasync failed");
  }
  state.counters["sleeps"] =
      static_cast<double>(count_context_switches() - earlier_switch_count) / kCommitCount;
}

void configure_benchmark(benchmark::internal::Benchmark* benchmark) {
  benchmark->Iterations(kCommitCount)->Unit(benchmark::kMicrosecond);
}

BENCHMARK_CAPTURE(commit_batches, append, Preparation::kNone, 0)->Apply(configure_benchmark);
BENCHMARK_CAPTURE(commit_batches, fallocate, Preparation::kFallocate, 0)
    ->Apply(configure_benchmark);
BENCHMARK_CAPTURE(commit_batches, zeros, Preparation::kWriteZeros, 0)->Apply(configure_benchmark);
BENCHMARK_CAPTURE(commit_batches, append_direct, Preparation::kNone, O_DIRECT | O_DSYNC)
    ->Apply(configure_benchmark);
BENCHMARK_CAPTURE(commit_batches, fallocate_direct, Preparation::kFallocate, O_DIRECT | O_DSYNC)
    ->Apply(configure_benchmark);
BENCHMARK_CAPTURE(commit_batches, zeros_direct, Preparation::kWriteZeros, O_DIRECT | O_DSYNC)
    ->Apply(configure_benchmark);

}  // namespace
}  // namespace tickwire
