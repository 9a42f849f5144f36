// A replica that replicates nothing may have been cut off while its match has ended elsewhere. It
// verifies the phase before any answer that depends on it. journal/bug-token-after-end.md has the
// alternatives.
#pragma once

#include "node/worker/config_cache.h"

namespace tickwire {

class PhaseVerifier {
 public:
  PhaseVerifier(WorkerContext& context, const WorkerDirectory& directory, const MatchTable& matches)
      : context_(context), directory_(directory), configs_(context, matches) {}

  // Calls `callback` once, after returning. Passes true if the record says that the match is
  // running. If the store is silent, the primary of `config` needs the confirmation of all its
  // standbys, and a standby needs answers from most of the machines that it knows.
  void verify_running(const std::string& match_id, const MatchConfig& config,
                      Callback<bool> callback);

 private:
  // Passes true once all `standbys` have named this worker as their primary, and false after the
  // probe timeout in any case. Only one of them can succeed this primary, so none has done so.
  void probe_standbys(const std::string& match_id, const std::vector<ReplicaEndpoint>& standbys,
                      const Callback<bool>& callback);
  // Passes whether most machines answer, counting this one, and none of `members` reports that its
  // replica has stopped. Only the first call of `callback` is valid.
  void probe_machines(const std::vector<ReplicaEndpoint>& members, const Callback<bool>& callback);

  WorkerContext& context_;
  const WorkerDirectory& directory_;
  ConfigCache configs_;
};

}  // namespace tickwire
