# The server of one match. Extend it, override the methods at the end, and put it in the scene that
# the game file's command runs. tickwire/tickwire_server.h documents the calls.
extends Node

enum Call {
	LOAD, RESTORE, SAVE, START, JOIN, DISCONNECT, RECONNECT, LEAVE, BACKEND_COMMAND, INPUT,
	MISSING_INPUT, PLAYER_COMMAND, STEP, END_REQUEST, LEVEL_OUTCOME, PRELOAD_LEVEL, SET_LEVEL,
	DISCARD_LEVEL,
}
enum LeaveReason { QUIT, TIMED_OUT, KICKED, CRASHED_GAME }
enum Audience { ALL, GROUP, PLAYER }
enum LogLevel { INFO, WARNING, ERROR }

const _STOPPED = 7
# Ticks pace the frames. This only limits the frame time of a standby, which gets none.
const _REQUEST_TIMEOUT_MS = 100

var schema
var world
# These three are set from _load_level on.
var match_id: String
var player_capacity: int
var tick_rate: int
# These two describe the current call.
var tick: int
var is_catching_up: bool

var _library = preload("library.gd").new("server")
var _handle = _library.run("attach", [])

func _ready() -> void:
	if _handle == null:
		get_tree().quit(1)
		return
	OS.low_processor_usage_mode_sleep_usec = 0  # A headless Godot sleeps after each frame.
	schema = preload("schema.gd").new(_library, _library.run("get_schema_file", [_handle]))
	world = preload("server_world.gd").new(_library, _handle)

func _process(_delta: float) -> void:
	if _handle != null and _STOPPED == _library.run(
			"handle_request", [_handle, _REQUEST_TIMEOUT_MS, self, schema.input_field_count]):
		get_tree().quit()

# A boolean parameter is 0 or 1.
func get_number_parameter(parameter: String):
	return _library.run("get_number_parameter", [_handle, parameter])

func get_string_parameter(parameter: String):
	return _library.run("get_string_parameter", [_handle, parameter])

func emit_event(type, payload: PoolByteArray, audience = Audience.ALL, target = 0) -> void:
	_library.run("emit_event", [_handle, type, payload, audience, target])

func draw_random():
	return _library.run("draw_random", [_handle])

# Returns -1 if it is unknown.
func get_round_trip_time_ms(player):
	return _library.run("get_round_trip_time", [_handle, player])

func log_message(level, message: String) -> void:
	_library.run("log", [_handle, level, message])

func request_level(level_name: String) -> void:
	_library.run("request_level", [_handle, level_name])

func set_ai_player_count(count) -> void:
	_library.run("set_ai_player_count", [_handle, count])

func set_ai_input(player, values: Array) -> void:
	_library.run("set_ai_input", [_handle, player, values])

func is_ai_player(player) -> bool:
	return _library.run("is_ai_player", [_handle, player]) == 1

func kick(player) -> void:
	_library.run("kick", [_handle, player])

# `result` is a String or a PoolByteArray.
func finish(result) -> void:
	_library.run("finish", [_handle, _to_bytes(result)])

# Fails the load, or else aborts the match.
func fail(message: String) -> void:
	_library.run("fail", [_handle, message])

func _to_bytes(value) -> PoolByteArray:
	return value if value is PoolByteArray else str(value).to_utf8()

# Override this instead of _handle_backend_command for commands that are not text.
func _handle_backend_bytes(command: PoolByteArray):
	var text := command.get_string_from_utf8()
	if text.to_utf8() != command:
		return "error: the command was ignored, because this game takes only UTF-8 text without NUL"
	return _handle_backend_command(text)

func _dispatch_call(kind, call_tick, catches_up, player, avatar, bytes, details) -> void:
	tick = call_tick
	is_catching_up = catches_up != 0
	match kind:
		Call.INPUT:
			_apply_input({player = player, avatar = avatar, values = details[0], sequence = details[1],
					view_time = details[2], age_ticks = details[3], tick_rate = tick_rate})
		Call.LOAD:
			var info: Array = _library.run("get_match_info", [_handle])
			match_id = info[0]
			player_capacity = info[1]
			tick_rate = info[2]
			_load_level()
		Call.SAVE:
			var saved = _save_state()
			if saved is PoolByteArray:
				_library.run("save", [_handle, saved])
			else:  # A script error, after which a standby would restore a wrong state.
				fail("_save_state did not return a PoolByteArray")
		Call.BACKEND_COMMAND:
			_library.run("set_command_reply", [_handle, _to_bytes(_handle_backend_bytes(bytes))])
		Call.RESTORE: _restore_state(bytes)
		Call.START: _start_match()
		Call.JOIN: _handle_join(player, details[0], bytes, details[1] != 0)
		Call.DISCONNECT: _handle_disconnect(player)
		Call.RECONNECT: _handle_reconnect(player)
		Call.LEAVE: _handle_leave(player, avatar, details[2])
		Call.MISSING_INPUT: _handle_missing_input(player)
		Call.PLAYER_COMMAND: _handle_player_command(player, bytes)
		Call.STEP: _step()
		Call.END_REQUEST: _handle_end_request()
		Call.LEVEL_OUTCOME: _handle_level_outcome(details[4], bytes.get_string_from_utf8())
		Call.SET_LEVEL: _set_level(details[3], details[4])
		Call.DISCARD_LEVEL: _discard_level(details[3])
		Call.PRELOAD_LEVEL:
			if _preload_level(details[3], details[4]):
				_library.run("complete_preload", [_handle])

func _load_level(): pass
func _start_match(): pass
func _handle_join(_player, _player_id, _player_data, _is_spectator): pass
func _handle_disconnect(_player): pass
func _handle_reconnect(_player): pass
func _handle_leave(_player, _avatar, _reason): pass
func _handle_backend_command(_command): return ""
func _apply_input(_input): pass
func _handle_missing_input(_player): pass
func _handle_player_command(_player, _command): pass
func _step(): pass
func _handle_end_request(): pass
func _preload_level(_level_id, _level_name): return true
func _set_level(_level_id, _level_name): pass
func _discard_level(_level_id): pass
func _handle_level_outcome(_level_name, _error): pass
func _save_state(): return PoolByteArray()
func _restore_state(_saved): pass
