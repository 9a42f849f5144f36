#include "node/services/service_context.h"

#include "node/services/node_list.h"

namespace tickwire {

ServiceContext::ServiceContext(WorkerOptions service_options, const GameDefinition& game_definition,
                               ServiceIo& service_io, TimePoint now)
    : options(std::move(service_options)),
      game(game_definition),
      io(service_io),
      scheduler(now),
      store(io, scheduler),
      archive(io),
      messages(io, options.worker_count),
      link(to_peer(options.endpoint), options.keyring, options.endpoint.node,
           options.endpoint.machine),
      sender(link, scheduler),
      rpc(sender, scheduler),
      nodes(std::make_shared<const NodeList>()) {
  messages.subscribe<std::shared_ptr<const NodeList>>(
      [this](const std::shared_ptr<const NodeList>& list) { nodes = list; });
}

Duration ServiceContext::draw_delay(Duration mean) {
  return from_seconds(to_seconds(mean) * Random(io.get_entropy().draw_id()).draw_real(0.5, 1.5));
}

}  // namespace tickwire
