#include "match/compression.h"

#include <zstd.h>

#include <memory>

#include "tickwire/status.h"

namespace tickwire {
namespace {

// A zstd block of 4 bytes expands to at most 128 KiB.
constexpr std::size_t kMaxExpansionRatio = 32768;

}  // namespace

Bytes compress_bytes(ByteSpan bytes, int level) {
  const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context(ZSTD_createCCtx(),
                                                                     ZSTD_freeCCtx);
  check(context != nullptr, "zstd could not allocate a context");
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_compressionLevel, level);
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_checksumFlag, 1);
  Bytes compressed(ZSTD_compressBound(bytes.size()));
  const std::size_t size = ZSTD_compress2(context.get(), compressed.data(), compressed.size(),
                                          bytes.data(), bytes.size());
  check(ZSTD_isError(size) == 0, "zstd could not compress into a buffer of its own bound");
  compressed.resize(size);
  return compressed;
}

std::optional<Bytes> decompress_bytes(ByteSpan compressed, std::size_t max_size) {
  // The error codes are the two largest values.
  const std::uint64_t size = ZSTD_getFrameContentSize(compressed.data(), compressed.size());
  if (size > max_size || size / kMaxExpansionRatio > compressed.size()) {
    return std::nullopt;
  }
  Bytes bytes(size);
  if (ZSTD_decompress(bytes.data(), bytes.size(), compressed.data(), compressed.size()) != size) {
    return std::nullopt;
  }
  return bytes;
}

}  // namespace tickwire
