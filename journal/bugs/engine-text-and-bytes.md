# A player's name aborted a C# match, and engines got other bytes than a command had

**Found by** an independent, model-run test of studios' reports.

**Cause.** Mono's marshaller throws for half of a surrogate pair, as in a shortened name that the game logs. The C# and Godot
bindings decoded each backend command as UTF-8, and replaced or dropped what was not.

**Fix.** Every string passes through `Encoding.UTF8` first, which replaces the half. Both bindings have a handler for bytes,
and take bytes as a reply and a result. Its default calls the text handler only if the decoding is lossless, and otherwise
replies that the command was ignored. The API has no way for a game to refuse a command, so that reply comes with status 200.

**Tests.** `CSharpTest.HalfOfASurrogatePairIsLoggedAndBytesAreNeverAltered`, `GodotTest.BytesOfACommandAreNeverAltered`.
