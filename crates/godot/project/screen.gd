# Draws a race. Nothing here is part of the game, so it may use all of the engine.
extends Node3D

const Karts := preload("karts.gd")

var caption := Label.new()

var _own_mark := MeshInstance3D.new()
var _karts: Array[MeshInstance3D] = []
## Each kart is drawn so far from where it is, to hide a rollback.
var _offsets: Array[Vector3] = []


func _ready() -> void:
	var camera := Camera3D.new()
	var sun := DirectionalLight3D.new()
	camera.look_at_from_position(Vector3(0, 34, 14), Vector3(0, 0, 3))
	sun.rotation_degrees = Vector3(-50, 30, 0)
	for node: Node in [camera, sun, caption]:
		add_child(node)
	for at: Vector3 in Karts.GATES:
		var gate := MeshInstance3D.new()
		gate.mesh = TorusMesh.new()
		gate.mesh.inner_radius = 4.9
		gate.mesh.outer_radius = 5
		gate.position = at
		add_child(gate)
	_own_mark.mesh = TorusMesh.new()
	_own_mark.mesh.inner_radius = 1.2
	_own_mark.hide()
	add_child(_own_mark)
	for seat in 12:
		var kart := MeshInstance3D.new()
		kart.mesh = SphereMesh.new()
		kart.mesh.radius = Karts.RADIUS
		kart.mesh.height = 2 * Karts.RADIUS
		kart.material_override = StandardMaterial3D.new()
		kart.material_override.albedo_color = Color.from_hsv(seat * 5 % 12 / 12.0, 0.9, 1)
		kart.hide()
		add_child(kart)
		_karts.append(kart)
		_offsets.append(Vector3.ZERO)


func draw(previous: Dictionary, state: Dictionary, fraction: float, delta: float) -> void:
	var fading := pow(0.002, delta)
	for seat in _karts.size():
		var kart := _karts[seat]
		kart.visible = seat < state.get("karts", []).size()
		if kart.visible:
			_offsets[seat] *= fading
			kart.position = previous.karts[seat].at.lerp(state.karts[seat].at, fraction) + _offsets[seat]
			kart.scale = Vector3.ONE.lerp(kart.scale, fading)


func mark_own(seat: int) -> void:
	_own_mark.reparent(_karts[seat], false)
	_own_mark.show()


func smooth(was: Dictionary, now: Dictionary) -> void:
	for seat: int in now.karts.size():
		_offsets[seat] += was.karts[seat].at - now.karts[seat].at


## A kart swells at a gate, and is squashed by a bump.
func start_effect(id: int, _frame: int) -> void:
	_karts[id & 15].scale = Vector3.ONE * (1.6 if id >> 8 == Karts.Effect.GATE else 0.7)


func cancel_effect(id: int, _frame: int) -> void:
	_karts[id & 15].scale = Vector3.ONE
