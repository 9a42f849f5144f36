#include "match/private_state.h"

#include <xxhash.h>
#include <zstd.h>

#include <algorithm>
#include <memory>

#include "common/byte_stream.h"
#include "tickwire/game.h"

namespace tickwire {
namespace {

constexpr int kCompressionLevel = 1;
// Trying both encodings doubles the cost, so only one delta in this many does. The number is prime,
// so that it does not alias with a game's periodic work.
constexpr std::size_t kComparisonInterval = 31;
constexpr std::size_t kPlaneCount = 4;

struct Workspace {
  std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> compressor{ZSTD_createCCtx(), ZSTD_freeCCtx};
  std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> decompressor{ZSTD_createDCtx(),
                                                                    ZSTD_freeDCtx};
  Bytes difference;
  Bytes planes;
  Bytes compressed;
  Bytes other_delta;
};

Workspace& get_workspace() {
  thread_local Workspace workspace;
  check(workspace.compressor && workspace.decompressor, "zstd could not allocate a context");
  return workspace;
}

void xor_bytes(ByteSpan source, std::span<std::byte> destination) {
  std::transform(source.begin(), source.begin() + std::min(source.size(), destination.size()),
                 destination.begin(), destination.begin(), std::bit_xor());
}

// Reads `source` by word and writes it by plane if `IsSplit`, and otherwise does the reverse. Bytes
// after the last whole word keep their positions.
template <bool IsSplit>
void transpose_planes(ByteSpan source, Bytes& destination) {
  destination.resize(source.size());
  const std::size_t word_count = source.size() / kPlaneCount;
  const std::byte* __restrict input = source.data();
  std::byte* __restrict output = destination.data();
  for (std::size_t word = 0; word < word_count; ++word) {
    for (std::size_t plane = 0; plane < kPlaneCount; ++plane) {
      const std::size_t word_offset = word * kPlaneCount + plane;
      const std::size_t plane_offset = plane * word_count + word;
      output[IsSplit ? plane_offset : word_offset] = input[IsSplit ? word_offset : plane_offset];
    }
  }
  std::ranges::copy(source.subspan(word_count * kPlaneCount), output + word_count * kPlaneCount);
}

}  // namespace

void PrivateState::set_bytes(ByteSpan bytes) {
  if (bytes.size() > kMaxSavedStateBytes) {
    set_large_bytes(std::make_shared<Bytes>(bytes.begin(), bytes.end()));
    return;
  }
  bytes_.assign(bytes.begin(), bytes.end());
  large_bytes_.reset();
  large_size_.reset();
  hash_.reset();
}

void PrivateState::set_large_bytes(SharedBytes bytes) {
  bytes_.clear();
  large_size_ = bytes->size();
  large_bytes_ = std::move(bytes);
  hash_.reset();
}

std::uint64_t PrivateState::compute_hash() const {
  if (!hash_) {
    hash_ = XXH3_64bits(get_bytes().data(), get_bytes().size());
  }
  return *hash_;
}

void PrivateState::write_delta(ByteSpan bytes, bool has_baseline, Bytes& delta) {
  if (has_baseline && to_string_view(bytes) == to_string_view(bytes_)) {
    return;
  }
  const std::size_t offset = delta.size();
  encode_delta(has_baseline ? encoding_ : Encoding::kStandalone, bytes, delta);
  if (has_baseline && delta_count_++ % kComparisonInterval == 0) {
    const Encoding other =
        encoding_ == Encoding::kPrefix ? Encoding::kXorPlanes : Encoding::kPrefix;
    Bytes& other_delta = get_workspace().other_delta;
    other_delta.clear();
    encode_delta(other, bytes, other_delta);
    if (other_delta.size() < delta.size() - offset) {
      encoding_ = other;
      delta.resize(offset);
      ByteWriter(delta).write_bytes(other_delta);
    }
  }
  set_bytes(bytes);
}

void PrivateState::encode_delta(Encoding encoding, ByteSpan bytes, Bytes& delta) const {
  Workspace& workspace = get_workspace();
  ZSTD_CCtx* const compressor = workspace.compressor.get();
  ZSTD_CCtx_setParameter(compressor, ZSTD_c_compressionLevel, kCompressionLevel);
  // The window must reach from the end of `bytes` to the start of the prefix.
  ZSTD_CCtx_setParameter(compressor, ZSTD_c_windowLog, std::bit_width(kMaxSavedStateBytes));
  if (encoding == Encoding::kXorPlanes) {
    workspace.difference.assign(bytes.begin(), bytes.end());
    xor_bytes(bytes_, workspace.difference);
    transpose_planes<true>(workspace.difference, workspace.planes);
    bytes = workspace.planes;
  } else if (encoding == Encoding::kPrefix) {
    ZSTD_CCtx_refPrefix(compressor, bytes_.data(), bytes_.size());
  }
  Bytes& compressed = workspace.compressed;
  compressed.resize(std::max(compressed.size(), ZSTD_compressBound(bytes.size())));
  const std::size_t size =
      ZSTD_compress2(compressor, compressed.data(), compressed.size(), bytes.data(), bytes.size());
  check(ZSTD_isError(size) == 0, "zstd could not compress into a buffer of its own bound");
  delta.push_back(static_cast<std::byte>(encoding));
  ByteWriter(delta).write_bytes(ByteSpan(compressed).first(size));
}

bool PrivateState::apply_delta(ByteSpan delta) {
  if (delta.empty()) {
    return true;
  }
  const auto encoding = static_cast<Encoding>(delta.front());
  const ByteSpan compressed = delta.subspan(1);
  // The error codes are the two largest values.
  const std::uint64_t size = ZSTD_getFrameContentSize(compressed.data(), compressed.size());
  if (encoding > Encoding::kPrefix || size > kMaxSavedStateBytes) {
    return false;
  }
  Workspace& workspace = get_workspace();
  Bytes& decompressed = workspace.planes;
  decompressed.resize(size);
  const ByteSpan prefix = encoding == Encoding::kPrefix ? ByteSpan(bytes_) : ByteSpan();
  ZSTD_DCtx_refPrefix(workspace.decompressor.get(), prefix.data(), prefix.size());
  if (ZSTD_decompressDCtx(workspace.decompressor.get(), decompressed.data(), size,
                          compressed.data(), compressed.size()) != size) {
    return false;
  }
  if (encoding == Encoding::kXorPlanes) {
    transpose_planes<false>(decompressed, workspace.difference);
    bytes_.resize(size);
    xor_bytes(workspace.difference, bytes_);
    hash_.reset();
  } else {
    set_bytes(decompressed);
  }
  return true;
}

}  // namespace tickwire
