# What the server's world and a client's worlds have in common, so that both can run one movement
# function. An object id is an int, and 0 is null. A client can write only while it predicts.
extends Reference

var _library
var _handle: int
var _world: int  # On a client, a TW_WORLD_* value.

func _init(library, handle: int, world := 0) -> void:
	_library = library
	_handle = handle
	_world = world

func list_objects(type):
	return _library.run("list_objects", [_handle, type, _world])

func read_numbers(field, ids: Array):
	return _library.run("read_numbers", [_handle, field, ids, _world])

func read_number(field, id):
	var values = read_numbers(field, [id])
	return values[0] if values else null

func read_reference(field, id):
	return _library.run("read_reference", [_handle, field, id, _world])

func read_bytes(field, id):
	return _library.run("read_bytes", [_handle, field, id, _world])

func write_number(field, id, value) -> void:
	_library.run("write_number", [_handle, field, id, value])

func write_reference(field, id, target) -> void:
	_library.run("write_reference", [_handle, field, id, target])

func write_bytes(field, id, bytes: PoolByteArray) -> void:
	_library.run("write_bytes", [_handle, field, id, bytes])

# While an input is applied. Returns 0 if the type is at its capacity.
func spawn_predicted(type):
	return _library.run("spawn_predicted", [_handle, type])

func despawn(id) -> void:
	_library.run("despawn", [_handle, id])

func mark_teleported(id) -> void:
	_library.run("mark_teleported", [_handle, id])
