# The game: karts race round a walled ring. The engine is only asked where the walls are, which never move.
# Karts hit one another by the arithmetic below, since the engine's own bodies can't be rolled back.
extends Node3D

enum Effect { BUMP, GATE }

const GATES := [Vector3(14, 0, -14), Vector3(14, 0, 14), Vector3(-14, 0, 14), Vector3(-14, 0, -14)]
const BOOST := 1 << 16
const RADIUS := 0.7
const LONGEST := 60 * 60
const GRID := 8
## In an order, a bot is this and its number.
const BOT := 100

var seats := 1
var laps := 1
var race_seed := 0
## Gives this player's controls, as from `pack`.
var controls: Callable

var _faces := PackedVector3Array()
var _probe: CharacterBody3D
var _motion := PhysicsTestMotionParameters3D.new()
var _hit := PhysicsTestMotionResult3D.new()


func _ready() -> void:
	for way: Vector3 in [Vector3.LEFT, Vector3.RIGHT, Vector3.FORWARD, Vector3.BACK]:
		_add_wall(way * 21, Vector3(44, 2, 44) - way.abs() * 42)
	_add_wall(Vector3.ZERO, Vector3(16, 2, 16))
	# All of the track is one shape. Where a kart touches two, Godot's own physics takes them in an order that changes as it runs.
	var track := StaticBody3D.new()
	var outline := CollisionShape3D.new()
	outline.shape = ConcavePolygonShape3D.new()
	outline.shape.set_faces(_faces)
	track.add_child(outline)
	add_child(track)
	var shape := CollisionShape3D.new()
	shape.shape = SphereShape3D.new()
	shape.shape.radius = RADIUS
	_probe = CharacterBody3D.new()
	_probe.add_child(shape)
	_probe.collision_layer = 0
	add_child(_probe)


## All zeros is hands off.
static func pack(stick: Vector2, boosts: bool) -> int:
	return int(stick.x * 127) & 255 | (int(stick.y * 127) & 255) << 8 | (BOOST if boosts else 0)


## What a bot would do, which also drives for whoever is away.
static func steer(kart: Dictionary) -> int:
	var way: Vector3 = GATES[kart.gates % 4] - kart.at - kart.speed * 12
	return pack(Vector2(way.x, way.z).normalized(), way.length() > 14)


func _race_input() -> int:
	return controls.call()


func _race_buttons() -> int:
	return BOOST


func _race_rules() -> String:
	return "ring %d %d %d" % [seats, laps, race_seed]


func _race_set_up(rules: String) -> bool:
	var words := rules.split(" ")
	if words.size() != 4 or words[0] != "ring":
		return false
	seats = clampi(int(words[1]), 1, 12)
	laps = int(words[2])
	race_seed = int(words[3])
	return true


func _race_start() -> Dictionary:
	var karts := []
	# Bots fill the grid.
	var count := maxi(seats, GRID)
	for kart in count:
		var slot := (kart + race_seed % count) % count
		var at := Vector3(-6 - 2 * (slot >> 2), 0, -17 + 2 * (slot & 3))
		karts.append({"at": at, "speed": Vector3.ZERO, "gates": 0, "finished": -1})
	return {"frame": -1, "karts": karts, "effects": []}


func _race_step(state: Dictionary, frame: int, inputs: Array) -> Dictionary:
	state.frame = frame
	state.effects = []
	for seat: int in state.karts.size():
		var kart: Dictionary = state.karts[seat]
		_drive(kart, steer(kart) if seat >= seats or inputs[seat] == null else inputs[seat])
		if kart.at.distance_to(GATES[kart.gates % 4]) < 5:
			kart.gates += 1
			state.effects.append(Effect.GATE << 8 | seat)
			if kart.gates == 4 * laps:
				kart.finished = frame
		for other in seat:
			if _bump(kart, state.karts[other]):
				state.effects.append(Effect.BUMP << 8 | seat | other << 4)
	return state


func _race_effects(state: Dictionary) -> Array:
	return state.effects


func _race_finished_at(state: Dictionary, seat: int) -> int:
	return state.karts[seat].finished


func _race_standings(state: Dictionary) -> Array:
	return _race_order(state).filter(func(racer: int) -> bool: return racer < BOT)


func _race_order(state: Dictionary) -> Array:
	var marks := []
	for seat: int in state.karts.size():
		var kart: Dictionary = state.karts[seat]
		marks.append([kart.finished, 0, seat] if kart.finished >= 0 else [LONGEST + 1, -kart.gates, seat])
	marks.sort()
	return marks.map(func(mark: Array) -> int: return mark[2] if mark[2] < seats else BOT + mark[2])


func _race_ranking(state: Dictionary) -> Array:
	var all_are_home: bool = state.karts.slice(0, seats).all(func(kart: Dictionary) -> bool: return kart.finished >= 0)
	return _race_standings(state) if all_are_home or state.frame >= LONGEST else []


func _drive(kart: Dictionary, pad: int) -> void:
	# A cheater can sign any bits, so this is where limits are kept.
	var stick := Vector3((pad & 255 ^ 128) - 128, 0, (pad >> 8 & 255 ^ 128) - 128).limit_length(127)
	kart.speed = kart.speed * 0.97 + stick / (11000.0 if pad & BOOST else 14000.0)
	_motion.from = Transform3D(Basis.IDENTITY, kart.at)
	_motion.motion = kart.speed
	if PhysicsServer3D.body_test_motion(_probe.get_rid(), _motion, _hit):
		kart.speed = kart.speed.slide(_hit.get_collision_normal().normalized())
	kart.at += _hit.get_travel()


func _bump(one: Dictionary, other: Dictionary) -> bool:
	var apart: Vector3 = one.at - other.at
	var closing: float = (other.speed - one.speed).dot(apart.normalized())
	if apart.length() >= 2 * RADIUS or closing <= 0:
		return false
	one.speed += apart.normalized() * closing
	other.speed -= apart.normalized() * closing
	return true


func _add_wall(at: Vector3, size: Vector3) -> void:
	var wall := MeshInstance3D.new()
	wall.mesh = BoxMesh.new()
	wall.mesh.size = size
	wall.position = at
	add_child(wall)
	_faces += wall.transform * wall.mesh.get_faces()
