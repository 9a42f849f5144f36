#include "node/archive/copy_service.h"

#include "node/archive/copy_chunk_fetch.h"
#include "node/control/event_page.h"

namespace tickwire {
namespace {

constexpr std::size_t kMaxTransferCount = 8;
constexpr std::size_t kMaxUnwrittenBytes = 8 * kCopyChunkBytes;

// A match id becomes part of a file name, so one from the network is validated first. An
// `incarnation` of 0 accepts any copy.
Result<ArchiveReader> open_copy(const ArchiveStore& store, const std::string& match_id,
                                LogPosition min_position, Incarnation incarnation = 0) {
  TICKWIRE_RETURN_IF_ERROR(validate_identifier("match_id", match_id));
  Result<ArchiveReader> reader = store.open_copy(match_id);
  TICKWIRE_RETURN_IF_ERROR(reader);
  if (incarnation != 0 && reader->get_summary().identity.incarnation != incarnation) {
    return make_error(StatusCode::kNotFound, R"(the copy is of another match with the id "{}")",
                      match_id);
  }
  if (reader->get_summary().position < min_position) {
    return make_error(StatusCode::kNotFound, R"(the copy of match "{}" ends before tick {})",
                      match_id, min_position.tick);
  }
  return reader;
}

// True if a renamed file or an unrecovered log may have events of `match_id`.
bool may_have_unserved_events(const ArchiveStore& store, const std::string& match_id) {
  const Result<std::vector<SideFile>> files = list_renamed_files(store.get_files());
  return !store.is_recovery_complete() || !files.is_ok() ||
         std::ranges::count(*files, match_id, &SideFile::match_id) > 0;
}

ControlResponse answer_request(const ArchiveStore& store, const ReadCopyRequest& request,
                               Incarnation incarnation) {
  const Result<ArchiveReader> reader =
      open_copy(store, request.match_id, request.min_position, incarnation);
  // Without a `min_position`, kNotFound confirms to unlist_former_members that no copy will follow.
  if (reader.get_status().get_code() == StatusCode::kNotFound &&
      request.min_position == LogPosition() && may_have_unserved_events(store, request.match_id)) {
    return {make_error(StatusCode::kUnavailable,
                       R"(a renamed file or an unrecovered log may have events of match "{}")",
                       request.match_id)};
  }
  if (!reader.is_ok()) {
    return {reader.get_status()};
  }
  if (!request.events) {
    const ArchiveSummary& summary = reader->get_summary();
    return {.body = MatchResult{.result = summary.result,
                                .last_tick = summary.position.tick,
                                .saved_tick = summary.saved_tick,
                                .missing_event_count = summary.first_event - 1}};
  }
  EventPageBuilder builder(request.events->limit);
  Status status = reader->read_events(request.events->first_sequence, [&](const EventView& event) {
    return builder.add_event(event);
  });
  if (!status.is_ok()) {
    return {std::move(status)};
  }
  EventPage page = builder.take_page();
  page.is_last_page =
      page.events.empty() || page.events.back().event.sequence == reader->get_event_count();
  return {.body = std::move(page)};
}

std::optional<Bytes> read_shared_events(const ArchiveStore& store,
                                        const ReadArchivedHistoryRequest& request) {
  const Result<ArchiveReader> reader = open_copy(store, request.match_id, {}, request.incarnation);
  if (!reader.is_ok() || request.first_sequence == 0) {
    return std::nullopt;
  }
  const Tick shared_tick = get_last_shared_tick(reader->get_summary(), request.history_term);
  EventLog events(request.first_sequence);
  const Status status = reader->read_events(request.first_sequence, [&](const EventView& event) {
    if (event.sequence >= request.end_sequence || event.tick > shared_tick) {
      return false;
    }
    events.append(event, {});
    return events.get_total_bytes() < std::min(request.byte_count, kCopyChunkBytes);
  });
  return status.is_ok() && events.get_total_bytes() > 0 ? std::optional(events.save_all())
                                                        : std::nullopt;
}

CopyChunk read_chunk(const ArchiveStore& store, const ReadCopyChunkRequest& request) {
  const Result<ArchiveReader> reader = open_copy(store, request.match_id, request.position);
  CopyChunk chunk{reader.get_status()};
  if (reader.is_ok()) {
    chunk.status =
        reader->get_summary().position == request.position
            ? store.read_bytes(request.match_id, request.offset, kCopyChunkBytes, chunk.bytes)
            : Status(StatusCode::kUnavailable, "the copy has been replaced");
  }
  return chunk;
}

}  // namespace

CopyService::CopyService(WorkerContext& context, ArchiveManager& archives)
    : context_(context), archives_(archives) {
  Rpc& rpc = context_.rpc;
  serve_as_holder<DescribeCopyRequest>(rpc, std::bind_front(&CopyService::describe_copy, this));
  serve_as_holder<ReadCopyRequest>(rpc, std::bind_front(&CopyService::read_copy, this));
  rpc.serve<VerifyCopyRequest>(std::bind_front(&CopyService::verify_copy, this));
  rpc.serve<ReadArchivedHistoryRequest>(std::bind_front(&CopyService::read_history, this));
  rpc.serve<FetchCopyRequest>(std::bind_front(&CopyService::start_transfer, this));
  rpc.serve<ListTransfersRequest>(
      [this](const ListTransfersRequest& /*request*/,
             const Callback<std::vector<TransferState>>& respond) { respond(list_transfers()); });
  rpc.serve<ReadCopyChunkRequest>(
      [this](const ReadCopyChunkRequest& request, const Callback<CopyChunk>& respond) {
        archives_.record_chunk(request.match_id, request.offset);
        context_.archive.submit(
            [request](ArchiveStore& store) { return read_chunk(store, request); }, respond);
      });
  rpc.serve<IsListingCopiesRequest>(
      [this](const IsListingCopiesRequest& request, const Callback<bool>& respond) {
        respond(archives_.is_listing_copies(request.match_id));
      });
  rpc.serve<CheckCopyRequest>([this](const CheckCopyRequest& request,
                                     const Callback<std::monostate>& respond) {
    Result<MatchConfig> config = parse_match_config(request.record);
    archives_.request_check(request.match_id,
                            config.is_ok()
                                ? std::optional(StoredConfig{*std::move(config), request.revision})
                                : std::nullopt);
    respond({});
  });
}

void CopyService::describe_copy(const DescribeCopyRequest& request, Incarnation incarnation,
                                const Callback<CopyState>& respond) {
  context_.archive.submit(
      [request, incarnation](ArchiveStore& store) {
        const Result<ArchiveReader> reader = open_copy(store, request.match_id, {}, incarnation);
        return reader.is_ok() ? CopyState{.position = reader->get_summary().position,
                                          .first_event = reader->get_summary().first_event}
                              : CopyState();
      },
      [this, respond, match_id = request.match_id](CopyState state) {
        if (archives_.is_copy_unreadable(match_id)) {
          state = {};
        }
        state.is_leaving = archives_.is_evacuating();
        state.accepts_copies = archives_.is_accepting();
        respond(state);
      });
}

void CopyService::verify_copy(const VerifyCopyRequest& request, const Callback<bool>& respond) {
  context_.archive.submit(
      [request](ArchiveStore& store) {
        const Result<ArchiveReader> reader = open_copy(store, request.match_id, {});
        return reader.is_ok() && reader->verify_events().is_ok();
      },
      [this, respond, match_id = request.match_id](bool is_intact) {
        if (!is_intact) {
          archives_.request_check(match_id);
        }
        respond(is_intact);
      });
}

void CopyService::read_history(const ReadArchivedHistoryRequest& request,
                               const Callback<std::optional<Bytes>>& respond) {
  context_.archive.submit(
      [request](ArchiveStore& store) { return read_shared_events(store, request); },
      [this, respond](std::optional<Bytes> events) {
        if (events) {
          archives_.extend_evacuation();
        }
        respond(std::move(events));
      });
}

void CopyService::read_copy(const ReadCopyRequest& request, Incarnation incarnation,
                            const Callback<ControlResponse>& respond) {
  context_.archive.submit(
      [request, incarnation](ArchiveStore& store) {
        return answer_request(store, request, incarnation);
      },
      [this, respond, match_id = request.match_id](ControlResponse response) {
        if (response.status.get_code() == StatusCode::kDataLoss ||
            response.status.get_code() == StatusCode::kInternal) {
          archives_.request_check(match_id);
        }
        respond(std::move(response));
      });
}

// A stopping worker takes no further copy, but still merges older events into one that it has.
bool CopyService::accepts_copy(const std::string& match_id) const {
  return archives_.is_accepting() || archives_.is_managing_copy(match_id);
}

std::vector<TransferState> CopyService::list_transfers() const {
  std::vector<TransferState> states;
  states.reserve(transfers_.size());
  for (const auto& [match_id, transfer] : transfers_) {
    states.push_back({match_id, transfer->request.source.worker.id, transfer->offset});
  }
  return states;
}

void CopyService::start_transfer(const FetchCopyRequest& request, const Callback<bool>& respond) {
  if (!accepts_copy(request.match_id) || transfers_.size() >= kMaxTransferCount ||
      !validate_identifier("match_id", request.match_id).is_ok() ||
      transfers_.contains(request.match_id)) {
    respond(false);
    return;
  }
  // The sender must not count a worker that has started to stop during the transfer.
  const auto finish_transfer = [this, respond, match_id = request.match_id](bool is_copied) {
    transfers_.erase(match_id);
    respond(is_copied && archives_.is_accepting());
  };
  const auto transfer = std::make_shared<Transfer>(
      Transfer{request, finish_transfer, context_.io.get_entropy().draw_id()});
  transfers_[request.match_id] = transfer;
  fetch_next_chunk(transfer);
}

void CopyService::fetch_next_chunk(const std::shared_ptr<Transfer>& transfer) {
  const auto& [match_id, source] = transfer->request;
  fetch_copy_chunk(
      context_.rpc, source.worker,
      ReadCopyChunkRequest{match_id, source.position, transfer->offset},
      [this, transfer](const Result<CopyChunk>& chunk) {
        if (!chunk.is_ok() || !chunk->status.is_ok() || !accepts_copy(transfer->request.match_id)) {
          abandon_transfer(transfer);
          return;
        }
        archives_.record_chunk(transfer->request.match_id, transfer->offset);
        ByteWriter(transfer->unwritten_bytes).write_bytes(chunk->bytes);
        transfer->offset += chunk->bytes.size();
        const bool is_last = chunk->bytes.size() != kCopyChunkBytes;
        if (is_last || transfer->unwritten_bytes.size() >= kMaxUnwrittenBytes) {
          write_chunks(transfer, is_last);
        } else {
          fetch_next_chunk(transfer);
        }
      });
}

void CopyService::write_chunks(const std::shared_ptr<Transfer>& transfer, bool is_last) {
  context_.archive.submit(
      [transfer, is_last](ArchiveStore& store) {
        if (!transfer->file) {
          transfer->file = store.make_scratch_file(transfer->file_id);
        }
        const Status status = transfer->file->append(transfer->unwritten_bytes);
        transfer->unwritten_bytes.clear();
        // After an error the commit only removes the file, and returns that error.
        return is_last || !status.is_ok()
                   ? store.commit_copy(transfer->request.match_id, *transfer->file)
                   : status;
      },
      [this, transfer, is_last](const Status& status) {
        if (is_last || !status.is_ok()) {
          archives_.add_copy(transfer->request.match_id, status);
          transfer->respond(status.is_ok());
        } else {
          fetch_next_chunk(transfer);
        }
      });
}

void CopyService::abandon_transfer(const std::shared_ptr<Transfer>& transfer) {
  context_.archive.submit(
      [transfer](ArchiveStore& /*store*/) {
        if (transfer->file) {
          transfer->file->remove();
        }
        return false;
      },
      transfer->respond);
}

}  // namespace tickwire
