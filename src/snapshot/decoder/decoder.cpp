#include "snapshot/decoder/decoder.h"

#include <cstring>

#include "common/error.h"
#include "common/prefetch.h"
#include "snapshot/decoder/decoder_workspace.h"
#include "snapshot/decoder/delta_reader.h"
#include "snapshot/decoder/depth_estimator.h"
#include "snapshot/decoder/view_store.h"
#include "snapshot/format/view_checksum.h"
#include "snapshot/format/window_code.h"
#include "world/world_access.h"

namespace tickwire {
namespace {

void clear_view(World& view) {
  std::ranges::fill(WorldAccess::get_alive_mask(view).get_words(), 0);
  std::ranges::fill(WorldAccess::get_generations(view), 0);
  std::ranges::fill(WorldAccess::get_words(view), 0);
  std::ranges::fill(WorldAccess::get_viewers(view), Viewer{});
}

struct PayloadParts {
  Word checksum = 0;
  bool is_standalone = false;
  std::size_t older_size = 0;  // Of the chunks that are folded into `block`.
  ByteSpan block;
  ByteSpan delta_sections;
};

std::optional<PayloadParts> split_payload(ByteSpan payload) {
  ByteReader reader(payload);
  const auto checksum = reader.read_fixed<Word>();
  const std::uint64_t window_code = reader.read_varint();
  const ByteSpan block = reader.read_sized_bytes();
  if (!reader.is_ok() || window_code > UINT32_MAX) {
    return std::nullopt;
  }
  const auto older_size = static_cast<std::size_t>(window_code == 0 ? 0 : window_code - 1);
  return PayloadParts{checksum, window_code == 0, older_size, block, reader.get_remaining()};
}

Status make_malformed_error(Tick tick) {
  return make_error(StatusCode::kDataLoss, "the snapshot of tick {} is malformed", tick);
}

}  // namespace

struct SnapshotDecoder::State {
  State(std::shared_ptr<DecoderWorkspace> shared_workspace, PlayerIndex viewer_index,
        std::size_t min_view_count)
      : workspace(std::move(shared_workspace)),
        viewer(viewer_index),
        views(*workspace->plan.layout, min_view_count) {}

  ViewCache& select_cache() {
    workspace->views.select_owner(this, viewer);
    return workspace->views;
  }

  const World& load_view(Tick tick) {
    ViewCache& cache = select_cache();
    if (const World* const view = cache.find_view(tick)) {
      return *view;
    }
    const StoredView* const stored = views.find_view(tick);
    check(stored != nullptr, "no view is retained for the tick");
    World& view = cache.acquire_world(tick);
    workspace->packer.unpack_view(stored->packed, view);
    view.set_viewer(viewer, stored->viewer);
    WorldAccess::set_tick(view, tick);
    cache.publish_world();
    return view;
  }

  // Returns a world with the tick of `baseline`, and the columns that are deltas against it.
  const World* load_baseline(std::optional<Tick> baseline, const RecordFormats& formats) const {
    if (!baseline) {
      return nullptr;
    }
    workspace->packer.unpack_baseline(views.find_view(*baseline)->packed, formats,
                                      workspace->baseline);
    WorldAccess::set_tick(workspace->baseline, *baseline);
    return &workspace->baseline;
  }

  // Makes a log that has `baseline` the last one. Returns false if there is none.
  bool select_log(Tick baseline) {
    const auto found = std::find_if(logs.rbegin(), logs.rend(), [&](const ChunkLog& log) {
      return !log.find_boundaries(baseline).empty();
    });
    if (found == logs.rend()) {
      return false;
    }
    if (found != logs.rbegin()) {
      std::iter_swap(found, logs.rbegin());
      window.discard_blocks();
    }
    return true;
  }

  // True if the last log has other chunks after `baseline` than `parts`. A new primary starts its
  // stream at a view of the previous one's, and does not fold those chunks.
  [[nodiscard]] bool is_log_superseded(Tick baseline, const PayloadParts& parts) const {
    const ChunkLog& log = logs.back();
    const ByteSpan known =
        std::span(log.bytes).subspan(log.find_boundaries(baseline).front().byte_end);
    return parts.older_size == 0 && !known.empty() &&
           (known.size() > parts.block.size() ||
            std::memcmp(known.data(), parts.block.data(), known.size()) != 0);
  }

  // Appends the bytes of the chunks that the last log lacks.
  Status receive_chunks(Tick tick, Tick baseline, const PayloadParts& parts) {
    if (select_log(baseline) && is_log_superseded(baseline, parts)) {
      logs.clear();
    }
    if (!select_log(baseline)) {
      if (parts.older_size != 0) {
        return make_error(StatusCode::kNotFound, "the chunks since baseline {} are not retained",
                          baseline);
      }
      logs.emplace_back(workspace->plan).restart_at(baseline);
      window.discard_blocks();
    }
    ChunkLog& log = logs.back();
    if (!window.decode_block(parts.block, tick, log.find_boundaries(baseline).front().byte_end,
                             parts.older_size, log.bytes)) {
      return parts.older_size == 0
                 ? make_malformed_error(tick)
                 : make_error(StatusCode::kUnavailable,
                              "tick {} needs more snapshots, because those after {} were lost",
                              tick, log.boundaries.back().tick);
    }
    window.discard_blocks();
    return {};
  }

  static bool apply_chunks(const PayloadParts& parts, const PayloadTarget& target) {
    const ChunkLog& log = target.log;
    if (parts.is_standalone) {
      return apply_chunk(parts.block, 0, target, 1);
    }
    ByteReader reader(std::span(log.bytes).subspan(log.boundaries.back().byte_end));
    const double usage_weight = static_cast<double>(parts.block.size()) /
                                static_cast<double>(reader.get_remaining().size());
    while (!reader.get_remaining().empty()) {
      const ByteSpan chunk = reader.read_sized_bytes();
      if (!reader.is_ok() || !apply_chunk(chunk, log.bytes.size() - reader.get_remaining().size(),
                                          target, usage_weight)) {
        return false;
      }
    }
    return true;
  }

  // Overwrites a world of the cache with the view of `tick`.
  Result<World*> apply_payload(Tick tick, std::optional<Tick> baseline, ByteSpan payload,
                               bool is_chained) {
    const std::optional<PayloadParts> parts = split_payload(payload);
    if (!parts || (!baseline && !parts->is_standalone)) {
      return make_malformed_error(tick);
    }
    if (parts->is_standalone) {
      workspace->standalone_log.restart_at(baseline.value_or(tick));
    } else {
      TICKWIRE_RETURN_IF_ERROR(receive_chunks(tick, *baseline, *parts));
    }
    ChunkLog& log = parts->is_standalone ? workspace->standalone_log : logs.back();
    ViewCache& cache = select_cache();
    cache.start_snapshot();
    World& view = cache.acquire_world(tick);
    if (baseline) {
      workspace->packer.unpack_view(views.find_view(log.boundaries.back().tick)->packed, view);
      view.set_viewer(viewer, views.find_view(*baseline)->viewer);
    } else {
      clear_view(view);
    }
    WorldAccess::set_tick(view, tick);
    workspace->notes.reset(baseline.has_value());
    if (usage != nullptr) {
      ++usage->snapshot_count;
      usage->total_bits += 8 * static_cast<double>(payload.size());
    }
    const PayloadTarget target{
        workspace->plan,      view, log, workspace->notes, workspace->scratch,
        parts->is_standalone, usage};
    if (!apply_chunks(*parts, target) || log.boundaries.back().tick != tick ||
        !apply_delta_sections(parts->delta_sections, viewer, load_baseline(baseline, log.formats),
                              target)) {
      return make_malformed_error(tick);
    }
    if (compute_view_checksum(workspace->plan, view, viewer) != parts->checksum) {
      return make_error(StatusCode::kDataLoss, "the view of tick {} does not match its checksum",
                        tick);
    }
    model_byte_count += log.count_table_bytes(parts->block.size());
    if (!parts->is_standalone) {
      finish_chunks(tick, is_chained);
    }
    return &view;
  }

  // As `apply_payload`, but reads only the headers of the stream's chunks.
  Status skip_payload(Tick tick, std::optional<Tick> baseline, ByteSpan payload, bool is_chained) {
    const std::optional<PayloadParts> parts = split_payload(payload);
    if (!parts || (!baseline && !parts->is_standalone)) {
      return make_malformed_error(tick);
    }
    if (parts->is_standalone) {
      return {};
    }
    TICKWIRE_RETURN_IF_ERROR(receive_chunks(tick, *baseline, *parts));
    ChunkLog& log = logs.back();
    WorldAccess::set_tick(*frozen_view, tick);
    workspace->notes.reset(/*has_baseline_view=*/true);
    const PayloadTarget target{
        workspace->plan,         *frozen_view,       log,
        workspace->notes,        workspace->scratch,
        /*is_standalone=*/false, /*usage=*/nullptr,  /*is_view_frozen=*/true};
    if (!apply_chunks(*parts, target) || log.boundaries.back().tick != tick) {
      return make_malformed_error(tick);
    }
    finish_chunks(tick, is_chained);
    return {};
  }

  // Call when the last log has reached `tick`, and before that view is committed.
  void finish_chunks(Tick tick, bool is_chained) {
    ChunkLog& log = logs.back();
    const auto boundary_count = static_cast<std::size_t>(std::ranges::count(
        log.find_boundaries(views.get_ticks().back()), false, &ChunkLog::Boundary::is_skipped));
    depth_estimator.record_snapshot(std::max<std::size_t>(boundary_count, 2) - 2);
    log.discard_before(std::max(views.get_ticks().front(), compute_oldest_baseline(tick)));
    logs.erase(logs.begin(), is_chained ? logs.begin() : logs.end() - 1);
  }

  // A log continues from the view of its last tick, so the two are retained together.
  void commit_view(Tick tick, std::optional<Tick> baseline, const Viewer& entry) {
    log_end_ticks.clear();
    for (const ChunkLog& log : logs) {
      log_end_ticks.push_back(log.boundaries.back().tick);
    }
    views.commit_draft(tick, baseline, entry, log_end_ticks);
    const auto is_obsolete = [&](const ChunkLog& log) {
      return log.boundaries.back().tick < views.get_oldest_baseline();
    };
    if (std::erase_if(logs, is_obsolete) != 0) {
      window.discard_blocks();
    }
  }

  // Returns `error`.
  Status handle_failure(Status error) {
    if (error.get_code() == StatusCode::kDataLoss) {
      logs.clear();
      views.withdraw_acknowledgement();
    }
    return error;
  }

  std::shared_ptr<DecoderWorkspace> workspace;
  PlayerIndex viewer;
  ViewStore views;
  std::optional<World> frozen_view;
  // A chained snapshot can start a log at a standalone one while the server may still return to an
  // older baseline, so there can be several until a snapshot that is not chained arrives.
  std::vector<ChunkLog> logs;
  std::vector<Tick> log_end_ticks;  // Only for `commit_view`.
  WindowDecoder window;
  DepthEstimator depth_estimator;
  std::vector<ViewChange> changes;
  bool has_unlisted_changes = false;
  std::uint64_t model_byte_count = 0;
  BitUsage* usage = nullptr;
};

SnapshotDecoder::SnapshotDecoder(std::shared_ptr<const WorldLayout> layout, PlayerIndex viewer,
                                 std::size_t min_view_count)
    : SnapshotDecoder(std::make_shared<DecoderWorkspace>(std::move(layout)), viewer,
                      min_view_count) {}

SnapshotDecoder::SnapshotDecoder(std::shared_ptr<DecoderWorkspace> workspace, PlayerIndex viewer,
                                 std::size_t min_view_count)
    : state_(std::make_unique<State>(std::move(workspace), viewer, min_view_count)) {
  check(viewer < state_->workspace->plan.layout->viewer_capacity, "the viewer is out of range");
}

SnapshotDecoder::~SnapshotDecoder() { state_->workspace->views.release_owner(state_.get()); }

Status SnapshotDecoder::decode(Tick tick, std::optional<Tick> baseline, ByteSpan payload,
                               bool is_chained) {
  state_->changes.clear();
  state_->has_unlisted_changes = false;
  if (const std::span ticks = get_ticks(); !ticks.empty() && tick <= ticks.back()) {
    return make_error(StatusCode::kFailedPrecondition, "tick {} is not newer than the view at {}",
                      tick, ticks.back());
  }
  if (baseline && (state_->views.find_view(*baseline) == nullptr ||
                   *baseline < compute_oldest_baseline(tick))) {
    if (is_chained && state_->views.was_missed(*baseline)) {
      return make_error(StatusCode::kUnavailable, "baseline {} of tick {} was lost", *baseline,
                        tick);
    }
    return make_error(StatusCode::kNotFound, "baseline {} of tick {} is not retained", *baseline,
                      tick);
  }
  if (is_view_frozen()) {
    if (Status status = state_->skip_payload(tick, baseline, payload, is_chained);
        !status.is_ok()) {
      return state_->handle_failure(std::move(status));
    }
    state_->commit_view(tick, is_chained ? std::nullopt : baseline, {});
    return {};
  }
  prefetch_elements(state_->views.get_draft());
  const Result<World*> result = state_->apply_payload(tick, baseline, payload, is_chained);
  if (!result.is_ok()) {
    return state_->handle_failure(result.get_status());
  }
  const World& view = **result;
  state_->workspace->views.publish_world();
  const PackedView* const previous =
      get_ticks().empty() ? nullptr : &state_->views.find_view(get_ticks().back())->packed;
  state_->workspace->packer.pack_view(view, previous, state_->views.get_draft());
  state_->commit_view(tick, is_chained ? std::nullopt : baseline, view.get_viewer(state_->viewer));
  state_->has_unlisted_changes = true;
  return {};
}

void SnapshotDecoder::freeze_view() { state_->frozen_view = *get_newest_view(); }

bool SnapshotDecoder::is_view_frozen() const { return state_->frozen_view.has_value(); }

std::optional<Tick> SnapshotDecoder::get_acknowledged_tick() const {
  return state_->views.get_acknowledged_tick();
}

Tick SnapshotDecoder::get_oldest_baseline() const { return state_->views.get_oldest_baseline(); }

std::uint8_t SnapshotDecoder::get_requested_depth() const {
  return state_->depth_estimator.get_depth();
}

std::uint64_t SnapshotDecoder::get_model_byte_count() const { return state_->model_byte_count; }

std::span<const Tick> SnapshotDecoder::get_ticks() const { return state_->views.get_ticks(); }

const World& SnapshotDecoder::get_view(Tick tick) const {
  if (is_view_frozen()) {
    WorldAccess::set_tick(*state_->frozen_view, tick);
    return *state_->frozen_view;
  }
  return state_->load_view(tick);
}

const World* SnapshotDecoder::get_newest_view() const {
  return get_ticks().empty() ? nullptr : &get_view(get_ticks().back());
}

std::span<const ViewChange> SnapshotDecoder::get_changes() const {
  if (std::exchange(state_->has_unlisted_changes, false)) {
    const std::span ticks = get_ticks();
    list_view_changes(state_->workspace->plan,
                      ticks.size() > 1 ? &get_view(ticks[ticks.size() - 2]) : nullptr,
                      get_view(ticks.back()), state_->workspace->notes, state_->changes);
  }
  return state_->changes;
}

void SnapshotDecoder::prefetch() const {
  prefetch_object(*state_);
  state_->views.prefetch_index();
}

void SnapshotDecoder::set_bit_usage(BitUsage* usage) { state_->usage = usage; }

}  // namespace tickwire
