# A player's connection. Extend it, override the methods at the end, and call connect_to_match. It
# sends and receives in every frame. tickwire/tickwire.h documents the concepts.
extends Node

signal view_changed(id, type, change)
signal event_received(type, tick, payload)
signal primary_changed(term)
signal spawn_resolved(spawn_key, id)
signal disconnected(reason)

enum State { CONNECTING, CONNECTED, RECONNECTING, DISCONNECTED }
enum Change { SPAWNED, ENTERED, DESPAWNED, LEFT, TELEPORTED }

const MatchWorld = preload("world.gd")

var schema
var state: int = State.DISCONNECTED
# The worlds can be read while `has_view` is true. Draw the avatar from `smoothed_world`, and the
# other objects from `blended_world`.
var has_view := false
var view: MatchWorld
var predicted_world: MatchWorld
var smoothed_world: MatchWorld
var blended_world: MatchWorld
var is_spectator := false
var player := 0
var avatar := 0

var _library = preload("library.gd").new("client")
var _handle := 0

# `schema_file` is the output of `tickwire schema --output FILE`. Call it once.
func connect_to_match(schema_file: PoolByteArray, token: String) -> bool:
	if _handle != 0:
		push_error("this node has connected before; create another one")
		return false
	schema = preload("schema.gd").new(_library, schema_file)
	var handle = _library.run("connect", [schema._handle, token, self, schema.input_field_count])
	if handle == null:
		return false
	_handle = handle
	state = State.CONNECTING
	view = MatchWorld.new(_library, _handle, 0)
	predicted_world = MatchWorld.new(_library, _handle, 1)
	smoothed_world = MatchWorld.new(_library, _handle, 2)
	blended_world = MatchWorld.new(_library, _handle, 5)
	return true

func submit_command(bytes: PoolByteArray):
	return _library.run("submit_command", [_handle, bytes])

func get_stats():
	var stats = _library.run("get_stats", [_handle])
	return null if stats == null else {round_trip_time_ms = stats[0], downlink_loss = stats[1],
			view_age_ms = stats[2], correction_count = stats[3]}

# Freeing the node gives up the seat.
func _notification(what: int) -> void:
	if what == NOTIFICATION_PREDELETE and _handle != 0:
		for world in [view, predicted_world, smoothed_world, blended_world]:
			world._handle = 0
		_library.run("destroy_client", [_handle])

func _process(_delta: float) -> void:
	if state == State.DISCONNECTED:
		return
	_library.run("receive", [_handle])
	var values: Array = _library.run("get_state", [_handle])
	state = values[0]
	has_view = values[1] != 0
	is_spectator = values[3] != 0
	player = values[4]
	avatar = values[5]
	if has_view:
		_library.run("interpolate", [_handle])
	while values[2] != 0 and _library.run("submit_input", [_handle, _choose_input()]) != null:
		values = _library.run("get_state", [_handle])
	_library.run("send", [_handle])
	var event = _library.run("poll_event", [_handle])
	while event != null:
		emit_signal("event_received", event[0], event[1], event[2])
		event = _library.run("poll_event", [_handle])
	if state == State.DISCONNECTED:
		emit_signal("disconnected", values[6])

func _dispatch_input(input_player, input_avatar, values, sequence, tick_rate, is_resimulation) -> void:
	_predict_input({player = input_player, avatar = input_avatar, values = values,
			sequence = sequence, tick_rate = tick_rate, is_resimulation = is_resimulation != 0})

# Returns an Array with one int per input field.
func _choose_input(): return []
# Run the server's movement function on `predicted_world` here.
func _predict_input(_input): pass
