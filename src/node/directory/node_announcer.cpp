#include "node/directory/node_announcer.h"

#include <algorithm>

#include "node/services/scatter_gather.h"

namespace tickwire {
namespace {

constexpr std::size_t kMaxPeersPerAnnouncement = 128;

// Both directions carry an encoded NodeRecord. Nodes of different releases exchange this.
struct ExchangeRecordsRequest {
  static constexpr RpcMethod kMethod = RpcMethod::kExchangeRecords;
  using Response = Bytes;
  Bytes record;
  bool lists_earlier_run = false;  // Of the receiver.
  TICKWIRE_FIELDS(record, lists_earlier_run)
};

}  // namespace

NodeAnnouncer::NodeAnnouncer(ServiceContext& context, const NodeRecord& own_record,
                             Callback<NodeRecord> handle_record)
    : context_(context), own_record_(own_record), handle_record_(std::move(handle_record)) {
  context_.rpc.serve<ExchangeRecordsRequest>(
      [this](const ExchangeRecordsRequest& request, const Callback<Bytes>& respond) {
        is_known_to_peers_ |= request.lists_earlier_run;
        receive_record(request.record, /*confirmed_sequence=*/0);  // The response may be lost.
        respond(encode_node_record(own_record_));
      });
}

void NodeAnnouncer::announce_record(std::function<void()> finish) {
  std::map<WorkerId, std::uint64_t> sequences;  // Omits the runs that are no longer listed.
  std::vector<const NodeRecord*> peers;
  std::vector<const NodeRecord*> outdated_peers;
  for (const NodeRecord* node :
       context_.nodes->shuffle_nodes(context_.io.get_entropy().draw_id())) {
    auto entry = confirmed_sequences_.extract(node->control_plane.id);
    const std::uint64_t sequence = entry ? entry.mapped() : 0;
    sequences.insert(std::move(entry));
    if (node->get_name() != own_record_.get_name() && sequence < own_record_.sequence) {
      (sequence == 0 ? peers : outdated_peers).push_back(node);
    }
  }
  confirmed_sequences_ = std::move(sequences);
  peers.insert(peers.end(), outdated_peers.begin(), outdated_peers.end());
  peers.resize(std::min(peers.size(), kMaxPeersPerAnnouncement));
  scatter_gather<bool>(
      peers,
      [&](const NodeRecord* node, const Callback<bool>& respond) {
        call_peer(node->control_plane, respond);
      },
      [finish = std::move(finish)](const GatheredReplies<bool>&) {
        if (finish) {
          finish();
        }
      });
}

void NodeAnnouncer::query_node(const NodeRecord& node) {
  if (const WorkerId id = node.control_plane.id; queried_ids_.insert(id).second) {
    call_peer(node.control_plane, [this, id](bool /*has_answered*/) { queried_ids_.erase(id); });
  }
}

void NodeAnnouncer::call_peer(const WorkerEndpoint& peer, const Callback<bool>& finish,
                              bool is_successor) {
  context_.rpc.call(peer, ExchangeRecordsRequest{encode_node_record(own_record_), is_successor},
                    {kDirectoryCallTimeout},
                    [this, successor = peer, finish,
                     sequence = own_record_.sequence](const Result<Bytes>& response) mutable {
                      const WorkerId called_id =
                          std::exchange(successor.id, context_.rpc.resolve_worker_id(successor.id));
                      if (response.is_ok()) {
                        receive_record(*response, sequence);
                      } else if (successor.id != called_id) {
                        call_peer(successor, finish, /*is_successor=*/true);
                        return;
                      }
                      finish(response.is_ok());
                    });
}

void NodeAnnouncer::receive_record(ByteSpan encoded_record, std::uint64_t confirmed_sequence) {
  if (Result<NodeRecord> record = decode_node_record(encoded_record); record.is_ok()) {
    std::uint64_t& sequence = confirmed_sequences_[record->control_plane.id];
    sequence = std::max(sequence, confirmed_sequence);
    handle_record_(*std::move(record));
  }
}

}  // namespace tickwire
