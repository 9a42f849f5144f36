# A player without a window: it circles the pillar, and shoots at whoever it sees. The last two
# arguments of the command line are the schema file and the token.
extends "res://addons/tickwire/client.gd"

var rules
var kill_count := 0

func _ready() -> void:
	var arguments := OS.get_cmdline_args()
	var file := File.new()
	if arguments.size() < 2 or file.open(arguments[-2], File.READ) != OK:
		printerr("usage: godot3-server --path . client.tscn SCHEMA_FILE TOKEN")
		get_tree().quit(2)
	elif not connect_to_match(file.get_buffer(file.get_len()), arguments[-1]):
		get_tree().quit(2)
	else:
		rules = preload("rules.gd").new(schema, $Level)
		connect("event_received", self, "print_kill")
		connect("primary_changed", self, "print_failover")
		connect("disconnected", self, "print_summary_and_quit")

func _predict_input(input):
	if input.avatar != 0:
		rules.move_player(predicted_world, input)

func _choose_input():
	var controls := [0, 0, 0, 0]
	if avatar == 0:
		return controls
	var position: Vector2 = rules.read_position(predicted_world, avatar)
	var direction := 1 if player % 2 == 0 else -1
	controls[rules.inputs.move_x] = -direction if position.y > 0 else direction
	controls[rules.inputs.move_y] = direction if position.x > 0 else -direction
	for other in blended_world.list_objects(rules.player_type):
		if other != avatar:
			var angle: float = (rules.read_position(blended_world, other) - position).angle()
			controls[rules.inputs.aim_degrees] = posmod(int(round(rad2deg(angle))), 360)
			controls[rules.inputs.fire] = 1
	return controls

func print_kill(_type, _tick, payload) -> void:
	kill_count += 1
	printerr("kill %d by player %d" % [kill_count, bytes2var(payload)])

func print_failover(term) -> void:
	printerr("failover to term %d" % term)

func print_summary_and_quit(reason) -> void:
	printerr("%s: %d kills, %d corrections" % [reason, kill_count, get_stats().correction_count])
	get_tree().quit(0 if reason == "match_ended" else 1)
