// The services of one thread of a node: a worker, or the control plane.
#pragma once

#include "node/services/archive_dispatcher.h"
#include "node/services/message_bus.h"
#include "node/services/rpc.h"
#include "node/services/store_dispatcher.h"
#include "node/services/worker_options.h"
#include "tickwire/game.h"

namespace tickwire {

class NodeList;

struct ServiceContext {
  // `game_definition` and `service_io` must outlive the context.
  ServiceContext(WorkerOptions service_options, const GameDefinition& game_definition,
                 ServiceIo& service_io, TimePoint now);

  [[nodiscard]] TimePoint get_now() const { return scheduler.get_now(); }
  // Returns 0.5 to 1.5 times `mean`, so that timers that start together drift apart.
  Duration draw_delay(Duration mean);

  WorkerOptions options;
  const GameDefinition& game;
  ServiceIo& io;
  Scheduler scheduler;
  StoreDispatcher store;
  ArchiveDispatcher archive;
  MessageBus messages;
  PeerLink link;
  PeerSender sender;
  Rpc rpc;
  // The cached list of the cluster's nodes, which may be old or empty. Never null.
  std::shared_ptr<const NodeList> nodes;
  // These two are set only for a control plane.
  ConfirmedHeartbeat last_heartbeat;
};

}  // namespace tickwire
