# What the server and the client share: the schema's indices, the movement and the line of sight.
extends Reference

const HALF_ARENA_SIZE = 400
const SPEED = 120.0

var player_type
var kill_event
var fields := {}  # Of the type "player", by name.
var inputs := {}
var _mover: KinematicBody2D

func _init(schema, level: Node) -> void:
	player_type = schema.find_type("player")
	kill_event = schema.find_event("kill")
	for name in ["x", "y", "$owner", "health", "next_shot_tick", "kill_count"]:
		fields[name] = schema.find_field("player", name)
	for name in ["move_x", "move_y", "aim_degrees", "fire"]:
		inputs[name] = schema.find_input_field(name)
	_mover = level.get_node("Mover")

func read_position(world, id) -> Vector2:
	return Vector2(world.read_number(fields.x, id), world.read_number(fields.y, id))

func write_position(world, id, position: Vector2) -> void:
	world.write_number(fields.x, id, clamp(position.x, -HALF_ARENA_SIZE, HALF_ARENA_SIZE))
	world.write_number(fields.y, id, clamp(position.y, -HALF_ARENA_SIZE, HALF_ARENA_SIZE))

# One body moves every player, so the world is the only state, and an input can be applied again.
func move_player(world, input) -> void:
	var direction := Vector2(input.values[inputs.move_x], input.values[inputs.move_y])
	_mover.position = read_position(world, input.avatar)
	_mover.move_and_collide(direction * SPEED / input.tick_rate)
	write_position(world, input.avatar, _mover.position)

func has_line_of_sight(from: Vector2, to: Vector2) -> bool:
	return _mover.get_world_2d().direct_space_state.intersect_ray(from, to).empty()
