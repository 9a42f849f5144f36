// Times the round trips of a primary's frames to each of its standbys, one frame at a time.
#pragma once

#include <array>

#include "node/services/worker_context.h"
#include "replication/replica.h"

namespace tickwire {

class FrameTimer {
 public:
  // Call when the newest frame has been sent.
  void start_round_trips(const Replica& replica, TimePoint now) {
    const std::vector<ReplicaEndpoint>& standbys = replica.get_config().standbys;
    for (std::size_t index = 0; index < standbys.size(); ++index) {
      if (RoundTrip& round_trip = round_trips_.at(index);
          round_trip.standby_id != standbys[index].id) {
        round_trip = {standbys[index].id, replica.get_last_tick(), now};
      }
    }
  }

  // Reports the frames that have been acknowledged to the worker's PeerDelay.
  void finish_round_trips(const Replica& replica, WorkerContext& context) {
    const std::vector<ReplicaEndpoint>& standbys = replica.get_config().standbys;
    for (std::size_t index = 0; index < standbys.size(); ++index) {
      RoundTrip& round_trip = round_trips_.at(index);
      if (round_trip.standby_id == standbys[index].id &&
          replica.get_acknowledged_tick(round_trip.standby_id) >= round_trip.tick) {
        context.peer_delay.add_frame_sample(standbys[index].worker.machine,
                                            context.get_now() - round_trip.send_time,
                                            context.last_task_duration, context.get_now());
        round_trip = {};
      }
    }
  }

 private:
  struct RoundTrip {
    ReplicaId standby_id = 0;  // 0 if no frame is being timed.
    Tick tick = 0;
    TimePoint send_time;
  };

  std::array<RoundTrip, kMaxStandbyCount> round_trips_;  // In the order of the configuration.
};

}  // namespace tickwire
