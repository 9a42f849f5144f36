// Answers the calls of archive_calls.h from this node's disk.
#pragma once

#include "node/archive/archive_manager.h"

namespace tickwire {

class CopyService {
 public:
  CopyService(WorkerContext& context, ArchiveManager& archives);

 private:
  struct Transfer {
    FetchCopyRequest request;
    Callback<bool> respond;
    Bytes bytes;
  };

  void describe_copy(const DescribeCopyRequest& request, const Callback<CopyState>& respond);
  void read_copy(const ReadCopyRequest& request, const Callback<ControlResponse>& respond);
  void start_transfer(const FetchCopyRequest& request, const Callback<bool>& respond);
  void fetch_next_chunk(const std::shared_ptr<Transfer>& transfer);

  WorkerContext& context_;
  ArchiveManager& archives_;
  std::size_t transfer_count_ = 0;
};

}  // namespace tickwire
