# The avatar's arrays were zero in the predicted world

**Found by** an independent, model-run test of the client library: an element was 100 in the view and 0 in the predicted world.

**Cause.** Of a type with `omitted_from_prediction`, the predictor copies the avatar and the owned objects. Arrays and long strings are in
separate page objects, which it found only by their owner.

**Fix.** The avatar's pages are controlled objects, as they already were for an avatar with an owner.

**Cost.** None.

**Test.** `PredictorPageTest.AvatarOfAnOmittedTypeHasItsArrayWithoutAnOwner`.
