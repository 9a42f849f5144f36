# Converts names to indices. Do that once, at start-up.
extends Reference

var input_field_count := 0
var _library
var _handle := 0

func _init(library, file: PoolByteArray) -> void:
	_library = library
	var handle = library.run("parse_schema", [file])
	if handle != null:
		_handle = handle
		input_field_count = library.run("count_input_fields", [_handle])

func _notification(what: int) -> void:
	if what == NOTIFICATION_PREDELETE:
		_library.run("destroy_schema", [_handle])

func find_type(name: String):
	return _library.run("find_type", [_handle, name])

func find_field(type_name: String, name: String):
	return _library.run("find_field", [_handle, type_name, name])

func find_input_field(name: String):
	return _library.run("find_input_field", [_handle, name])

func find_event(name: String):
	return _library.run("find_event", [_handle, name])
