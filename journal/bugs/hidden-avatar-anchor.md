# Snapshots revealed that a hidden player was near

**Found by** an independent, model-run test of the clients. An observer's snapshots had about 70 bytes while a hidden
player was farther from new objects than the observer, and about 130 while that player was nearer.

**Cause.** A new object without an owner was sent relative to the nearest of all avatars. That record is encoded once
for all clients, and a client that cannot see the avatar gets the absolute position instead. So one bit per spawn said
that a hidden avatar was the nearest.

**Fix.** The nearest avatar is an anchor only if the rule selects the whole world. The owner's avatar is still an anchor:
a client knows the owner, and whether it sees that avatar.

Choosing the nearest *visible* avatar would keep the bytes, but needs one record per client and spawn.

**Cost.** With `codec_bench`, the synthetic trace within 64 m at age 8, whose projectiles have no owner, grew from 1,182
to 1,372 bytes per snapshot, and its p99 from 1,812 to 2,167.

**Not checked.** The code table of a type with 16 or more new objects has a rounded centre relative to their anchors. It
may say something about a hidden owner's position.

**Test.** `CodecPrivacyTest.SpawnsRevealNothingOfAnAvatarOutsideTheView`.
