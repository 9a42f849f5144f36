# The server: hitscan shots with lag compensation, and relevance from Godot's ray casts.
extends "res://addons/tickwire/server.gd"

const FULL_HEALTH = 100
const PLAYER_RADIUS = 12
const SPAWN_RADIUS = 160
const SIGHT_INTERVAL_TICKS = 6

var rules
var damage
var total_kill_count := 0  # Not in the world, so it is saved and restored.

func _load_level():
	rules = preload("rules.gd").new(schema, $Level)
	damage = get_number_parameter("damage")

func _handle_join(player, _player_id, _player_data, is_spectator):
	if not is_spectator:
		var avatar = world.spawn(rules.player_type)
		world.set_owner(avatar, player)
		world.set_viewer(player, avatar)
		world.write_number(rules.fields.health, avatar, FULL_HEALTH)
		rules.write_position(world, avatar, polar2cartesian(SPAWN_RADIUS, draw_random() * TAU))

func _handle_leave(_player, avatar, _reason):
	if avatar != 0:
		world.despawn(avatar)

func _apply_input(input):
	rules.move_player(world, input)
	if input.values[rules.inputs.fire] and tick >= world.read_number(rules.fields.next_shot_tick, input.avatar):
		world.write_number(rules.fields.next_shot_tick, input.avatar, tick + tick_rate / 4)
		var target = find_target(input)
		if target != 0:
			apply_hit(input, target)

# Each tick updates a share of the players. The others keep what they see.
func _step():
	var ids = world.list_objects(rules.player_type)
	var xs = world.read_numbers(rules.fields.x, ids)
	var ys = world.read_numbers(rules.fields.y, ids)
	for viewer in range(tick % SIGHT_INTERVAL_TICKS, ids.size(), SIGHT_INTERVAL_TICKS):
		var visible := []
		for other in ids.size():
			if rules.has_line_of_sight(Vector2(xs[viewer], ys[viewer]), Vector2(xs[other], ys[other])):
				visible.append(ids[other])
		var player := int(world.read_number(rules.fields["$owner"], ids[viewer])) - 1
		world.set_visible_objects(player, rules.player_type, visible)

func _handle_end_request():
	finish("%d kills" % total_kill_count)

func _save_state():
	return var2bytes(total_kill_count)

func _restore_state(saved):
	total_kill_count = bytes2var(saved)

# Tests the shot against the positions that the shooter saw.
func find_target(input) -> int:
	var ids = world.list_objects(rules.player_type)
	var xs = world.rewind_numbers(input.view_time, rules.fields.x, ids)
	var ys = world.rewind_numbers(input.view_time, rules.fields.y, ids)
	var origin: Vector2 = rules.read_position(world, input.avatar)
	var direction := polar2cartesian(1, deg2rad(input.values[rules.inputs.aim_degrees]))
	var nearest_distance := INF
	var target := 0
	for index in ids.size():
		var offset := Vector2(xs[index], ys[index]) - origin
		var distance := offset.dot(direction)
		if (ids[index] != input.avatar and distance >= 0 and distance < nearest_distance
				and abs(offset.cross(direction)) < PLAYER_RADIUS
				and rules.has_line_of_sight(origin, origin + offset)):
			nearest_distance = distance
			target = ids[index]
	return target

func apply_hit(input, target) -> void:
	var health = world.read_number(rules.fields.health, target) - damage
	world.write_number(rules.fields.health, target, health if health > 0 else FULL_HEALTH)
	if health <= 0:
		total_kill_count += 1
		var kill_count = world.read_number(rules.fields.kill_count, input.avatar)
		world.write_number(rules.fields.kill_count, input.avatar, kill_count + 1)
		emit_event(rules.kill_event, var2bytes(input.player))
