# One of the add-on's two native libraries.
extends Reference

var _native := GDNative.new()

# `side` is "client" or "server".
func _init(side: String) -> void:
	var config := ConfigFile.new()
	var path: String = get_script().resource_path.get_base_dir()
	config.set_value("entry", "64", path.plus_file("libtickwire_godot_%s.so" % side))
	var library := GDNativeLibrary.new()
	library.config_file = config
	_native.library = library
	if not _native.initialize():
		push_error("cannot load the %s library of the Tickwire add-on" % side)

# Godot crashes at its exit if a library is still loaded.
func _notification(what: int) -> void:
	if what == NOTIFICATION_PREDELETE:
		_native.terminate()

# After a failure, the library prints an error and returns null.
func run(function: String, arguments: Array):
	return _native.call_native("standard_varcall", "tickwire_" + function, arguments)
