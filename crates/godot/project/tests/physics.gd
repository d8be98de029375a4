# Which of the engine's physics can be rolled back.
# For each way to move eight karts it prints what the check says, and whether `check_determinism` alone would have.
extends Node


class Way extends Node3D:
	const GATES := [Vector3(19, 0, -19), Vector3(19, 0, 19), Vector3(-19, 0, 19), Vector3(-19, 0, -19)]
	var way: String
	var bodies := []
	var area: Area3D
	## In how many steps the engine's answer has mattered.
	var hits := 0

	func add(body: CollisionObject3D, shape: Shape3D, at: Vector3) -> CollisionObject3D:
		var collider := CollisionShape3D.new()
		collider.shape = shape
		body.add_child(collider)
		body.position = at
		add_child(body)
		return body

	func _ready() -> void:
		var faces := PackedVector3Array()
		for side: Vector3 in [Vector3.LEFT, Vector3.RIGHT, Vector3.FORWARD, Vector3.BACK]:
			var box := BoxShape3D.new()
			box.size = Vector3(44, 4, 44) - side.abs() * 42
			if way in ["ray", "one_shape", "slide"]:
				var mesh := BoxMesh.new()
				mesh.size = box.size
				faces += Transform3D(Basis.IDENTITY, side * 21) * mesh.get_faces()
			else:
				add(StaticBody3D.new(), box, side * 21)
		if faces:
			var track := ConcavePolygonShape3D.new()
			track.set_faces(faces)
			add(StaticBody3D.new(), track, Vector3.ZERO)
		for seat in 8:
			var kind: String = {"static_karts": "StaticBody3D", "rigid": "RigidBody3D"}.get(way, "CharacterBody3D")
			bodies.append(add(ClassDB.instantiate(kind), SphereShape3D.new(), Vector3(-15 + 3 * seat, 0, -15)))
			bodies[seat].collision_layer = 1 if way.ends_with("_karts") else 2
		if way != "area":
			return
		var pad := SphereShape3D.new()
		pad.radius = 4
		area = add(Area3D.new(), pad, Vector3(12, 0, -17))
		area.collision_mask = 2
		area.collision_layer = 4

	func _race_start() -> Dictionary:
		var kart := func(seat: int) -> Dictionary: return {"at": Vector3(-15 + 3 * seat, 0, -15), "speed": Vector3.ZERO, "gates": 0}
		return {"karts": range(8).map(kart)}

	func _race_ranking(_state: Dictionary) -> Array:
		return []

	func _race_step(state: Dictionary, _frame: int, inputs: Array) -> Dictionary:
		for seat in 8:
			bodies[seat].global_position = state.karts[seat].at
			bodies[seat].force_update_transform()
		for seat in 8:
			var kart: Dictionary = state.karts[seat]
			var ahead: Vector3 = (GATES[kart.gates % 4] - kart.at).normalized() * 127
			var pad: int = int(ahead.x + 128) | int(ahead.z + 128) << 8 if inputs[seat] == null else inputs[seat]
			kart.speed = kart.speed * 0.97 + Vector3((pad & 255) - 128, 0, (pad >> 8 & 255) - 128) / 8000.0
			hits += int(move(bodies[seat], kart))
			kart.gates += int(kart.at.distance_to(GATES[kart.gates % 4]) < 3)
		return state

	func move(body: PhysicsBody3D, kart: Dictionary) -> bool:
		var space := get_world_3d().direct_space_state
		var is_hit := false
		match way:
			"ray":
				var ray := space.intersect_ray(PhysicsRayQueryParameters3D.create(kart.at, kart.at + kart.speed * 4, 1))
				is_hit = not ray.is_empty()
				kart.speed = kart.speed.slide(ray.normal) if is_hit else kart.speed
				kart.at += kart.speed
			"area":
				is_hit = area.overlaps_body(body)
				kart.at += kart.speed * (1.2 if is_hit else 1.0)
			"rigid":
				is_hit = true
				kart.at += body.linear_velocity / 60 + kart.speed
			"slide":
				body.velocity = kart.speed * 60
				is_hit = body.move_and_slide()
				kart.speed = body.velocity / 60
				kart.at = body.global_position
			_:
				var hit := body.move_and_collide(kart.speed)
				is_hit = hit != null
				kart.speed = kart.speed.slide(hit.get_normal()) if is_hit else kart.speed
				kart.at = body.global_position
		return is_hit


func _ready() -> void:
	var checker := SkidlineCheck.new()
	add_child(checker)
	# Bots race, or each kart holds its stick some way for a while, and so runs into corners.
	var drivers := [func(_frame: int, _seat: int) -> Variant: return null]
	for dice in 4:
		drivers.append(func(frame: int, seat: int) -> int: return (frame / (40 << dice) * 2654435761 * (seat + 3)) >> 7 & 0xffff)
	for way: String in ["ray", "one_shape", "slide", "many_shapes", "character_karts", "static_karts", "area", "rigid"]:
		var found := {"at once": [], "paced": []}
		var hits := 0
		for driver: Callable in drivers:
			var game := Way.new()
			game.way = way
			add_child(game)
			for frame in 3:
				await get_tree().physics_frame
			checker.run(game, 8, 1200, driver)
			var problem: String = await checker.finished
			if problem:
				found["paced" if "engine's own" in problem else "at once"].append(problem.get_slice(" ", 1))
			hits += game.hits
			game.free()
		assert(hits > 0, "the engine never mattered")
		print("%s: %s | in frames %s" % [way, "fails at once" if found["at once"] else "fails paced" if found.paced else "passes", found])
	get_tree().quit()
