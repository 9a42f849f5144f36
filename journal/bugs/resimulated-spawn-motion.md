# A resimulated input saw its player's projectile standing still

**Found by** an independent, model-run test of the clients, without any loss.

**How it showed.** `predict_input` teleported the avatar to the player's projectile, or stopped that projectile. With a 200 ms round
trip, 18 to 21% of the frames were wrong by up to 12 ticks of motion, and 7 teleports caused over 70 corrections.

**Cause.** To save time, a resimulation moved the player's spawns once, after all inputs.

**Fix.** They move after each input, by the same code as in the first prediction. That code had dropped the fraction of each
tick's travel if the motion has a denominator, so it now rounds the total travel.

**Cost.** The median time to apply a snapshot rose from 37.0, 35.5 and 35.3 us to 37.7, 36.8 and 37.4 us (`client_bench 10`,
alternately, on one core of a busy machine). The cost grows with the number of the player's own spawns.

**Tests.** `PredictorTest.AResimulatedInputReadsAndChangesTheMotionOfAnEarlierSpawn` and `FractionsOfASpawnsTravelAddUp`.
