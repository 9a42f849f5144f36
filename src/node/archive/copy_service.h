// Answers the calls of archive_calls.h from this node's disk.
#pragma once

#include "node/archive/archive_manager.h"

namespace tickwire {

class CopyService {
 public:
  CopyService(WorkerContext& context, ArchiveManager& archives);

  // True unless this worker is receiving a copy.
  [[nodiscard]] bool is_idle() const { return transfers_.empty(); }

 private:
  struct Transfer {
    FetchCopyRequest request;
    Callback<bool> respond;
    std::uint64_t file_id = 0;
    std::uint64_t offset = 0;  // Of the next chunk.
    // The archive thread owns `unwritten_bytes` and `file` while its task runs.
    Bytes unwritten_bytes{};
    std::optional<ScratchFile> file{};
  };

  void describe_copy(const DescribeCopyRequest& request, Incarnation incarnation,
                     const Callback<CopyState>& respond);
  void verify_copy(const VerifyCopyRequest& request, const Callback<bool>& respond);
  void read_copy(const ReadCopyRequest& request, Incarnation incarnation,
                 const Callback<ControlResponse>& respond);
  void read_history(const ReadArchivedHistoryRequest& request,
                    const Callback<std::optional<Bytes>>& respond);
  [[nodiscard]] bool accepts_copy(const std::string& match_id) const;
  [[nodiscard]] std::vector<TransferState> list_transfers() const;
  void start_transfer(const FetchCopyRequest& request, const Callback<bool>& respond);
  void fetch_next_chunk(const std::shared_ptr<Transfer>& transfer);
  void write_chunks(const std::shared_ptr<Transfer>& transfer, bool is_last);
  void abandon_transfer(const std::shared_ptr<Transfer>& transfer);

  WorkerContext& context_;
  ArchiveManager& archives_;
  std::map<std::string, std::shared_ptr<Transfer>> transfers_;  // By match id.
};

}  // namespace tickwire
