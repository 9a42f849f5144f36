#include "runtime/disk/direct_log_file.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <utility>

#include "common/error.h"

namespace tickwire {
namespace {

// 256 KiB. Only one sync in about 50 then changes the file's size, and that one stays short.
constexpr std::size_t kPaddingBlockCount = 64;

}  // namespace

DirectLogFile::DirectLogFile(FileDescriptor file, std::string path)
    : file_(std::move(file)), path_(std::move(path)) {}

DirectLogFile::~DirectLogFile() {
  size_file_.reset();  // Nobody has been told that the buffered bytes are durable.
  std::ignore = sync();
  std::ignore = ftruncate(file_.get(), static_cast<off_t>(synced_size_));
}

Status DirectLogFile::append(ByteSpan bytes) {
  const std::size_t start = size_ - buffer_offset_;
  blocks_.resize((start + bytes.size()) / kBlockBytes + 1);
  std::ranges::copy(bytes, std::as_writable_bytes(std::span(blocks_)).subspan(start).begin());
  size_ += bytes.size();
  return {};
}

// The last, partial block is written again by the next sync. That is safe on a disk that writes a
// sector atomically, and the page cache does the same.
Status DirectLogFile::sync() {
  if (has_failed_) {
    return make_error(StatusCode::kInternal, "an earlier write of {} failed", path_);
  }
  if (size_ == synced_size_) {
    return {};
  }
  const std::size_t used_count = blocks_.size();
  Status status = synced_size_ == 0 ? write_first_batch() : write_padded_batch();
  status = status.is_ok() ? verify_sentinel_block() : status;
  has_failed_ = !status.is_ok();
  if (status.is_ok()) {
    // The first batch is a segment's header, which has no data to lose.
    if (std::exchange(synced_size_, size_) != 0 && size_file_) {
      size_file_->write_size(synced_size_);
    }
    update_sentinel_block(used_count - 1);
    buffer_offset_ += (used_count - 1) * kBlockBytes;
    blocks_.front() = blocks_[used_count - 1];
    blocks_.resize(1);
  }
  return status;
}

// If another process has truncated the file or overwritten it with an older copy, a write extends
// it again, so its size shows nothing. The bytes just before that write are then missing.
Status DirectLogFile::verify_sentinel_block() const {
  if (!sentinel_offset_) {
    return {};
  }
  Block block;
  const ssize_t size =
      pread(file_.get(), block.bytes.data(), kBlockBytes, static_cast<off_t>(*sentinel_offset_));
  if (size < 0) {
    return {StatusCode::kDataLoss, make_system_error("cannot read back " + path_).get_message()};
  }
  return block.bytes == sentinel_block_.bytes
             ? Status()
             : make_error(StatusCode::kDataLoss,
                          "{}, offset {}: synced data was truncated or overwritten", path_,
                          *sentinel_offset_);
}

void DirectLogFile::update_sentinel_block(std::size_t complete_block_count) {
  for (std::size_t index = complete_block_count; index-- > 0;) {
    if (blocks_[index].bytes != Block().bytes) {
      sentinel_block_ = blocks_[index];
      sentinel_offset_ = buffer_offset_ + index * kBlockBytes;
      return;
    }
  }
}

Status DirectLogFile::write_first_batch() {
  TICKWIRE_RETURN_IF_ERROR(write_buffer(size_));
  // A file system without direct I/O refuses this, and the same writes then use the page cache.
  fcntl(file_.get(), F_SETFL, O_DIRECT);
  return {};
}

Status DirectLogFile::write_padded_batch() {
  if (buffer_offset_ + blocks_.size() * kBlockBytes > padded_size_) {
    blocks_.resize(blocks_.size() + kPaddingBlockCount);
  }
  return write_buffer(blocks_.size() * kBlockBytes);
}

Status DirectLogFile::write_buffer(std::size_t byte_count) {
  const ByteSpan bytes = std::as_bytes(std::span(blocks_)).first(byte_count);
  for (std::size_t done = 0; done < bytes.size();) {
    const ssize_t size = pwrite(file_.get(), &bytes[done], bytes.size() - done,
                                static_cast<off_t>(buffer_offset_ + done));
    if (size < 0) {
      return make_system_error("cannot write " + path_);
    }
    done += size;
  }
  padded_size_ = std::max(padded_size_, buffer_offset_ + bytes.size());
  return {};
}

}  // namespace tickwire
