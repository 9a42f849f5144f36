# The match's world on the server. tickwire/tickwire_server.h documents each method.
extends "world.gd"

const NO_PLAYER = 0xffff

func _init(library, handle: int).(library, handle) -> void:
	pass

# Returns 0 if the type is at its capacity.
func spawn(type):
	return _library.run("spawn", [_handle, type])

func set_owner(id, player) -> void:
	_library.run("set_owner", [_handle, id, player])

func set_group(id, group) -> void:
	_library.run("set_group", [_handle, id, group])

func set_viewer(player, avatar, group = 0) -> void:
	_library.run("set_viewer", [_handle, player, avatar, group])

func follow_player(player, followed_player, group = 0, shares_owner_fields = false) -> void:
	_library.run("follow_player", [_handle, player, followed_player, group, int(shares_owner_fields)])

# Returns [avatar, group].
func get_viewer(player):
	return _library.run("get_viewer", [_handle, player])

func set_visible_objects(player, type, ids: Array) -> void:
	_library.run("set_visible_objects", [_handle, player, type, ids])

# A value is NAN if its object did not exist at `view_time`.
func rewind_numbers(view_time: Array, field, ids: Array):
	return _library.run("rewind_numbers", [_handle, view_time, field, ids])
