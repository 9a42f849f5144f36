# Surviving two machines at once

Model-written. A tick is released when one standby has it. If that standby dies with the primary, the other cannot know what the
players have seen, and the match is aborted. `failure_tolerance = 2` (rule D4) makes each release wait for all listed standbys.
