# As timed.c, with KIND and BYTES in the environment. `flat` is one packed array, and `owned` a dictionary for each 64 bytes.
# The clock is the wall's, since the kernel's count of a thread's time can't be read from here.
extends Node

var bytes := int(OS.get_environment("BYTES"))
var is_flat := OS.get_environment("KIND") == "flat"
var took := {}
var nodes := {}

func _race_input(): return 1
func _race_ranking(state): return [0] if state.frame >= 239 else []
func _race_start():
	var block := PackedByteArray()
	block.resize(bytes)
	block.fill(0)
	return {"frame": -1, "block": block if is_flat else range(bytes / 64).map(func(_at): return {"at": Vector3.ZERO, "speed": 0})}
func _race_step(state, frame, inputs):
	state.frame = frame
	if is_flat: state.block[frame * 4099 % bytes] ^= 16
	else: state.block[frame % state.block.size()].speed += 1
	return state

func adopt(name, node, what):
	await get_tree().process_frame
	node.set_process(false)
	node.set_physics_process(false)
	nodes[name] = [node, what]
	took[name] = 0

func _process(_delta):
	for name in nodes.keys():
		var node = nodes[name][0]
		var began := Time.get_ticks_usec()
		node.notification(nodes[name][1])
		node.state()
		if name != "check": node.previous()
		took[name] += Time.get_ticks_usec() - began

func _ready():
	var check := SkidlineCheck.new()
	var party := SkidlineParty.new()
	var spectator := SkidlineSpectator.new()
	for node in [check, party, spectator]: add_child(node)
	await adopt("check", check, NOTIFICATION_PHYSICS_PROCESS)
	check.run(self, 1, 240, func(frame, _seat): return frame & 1)
	assert(await check.finished == "")
	await get_tree().process_frame
	nodes.erase("check")
	party.listen = "127.0.0.1:0"
	party.data_folder = OS.get_environment("FOLDER")
	party.host()
	party.set_ready(true)
	while not party.can_start_with_all(): await party.changed
	party.start()
	await party.load_race
	party.loaded()
	await party.go
	var race := party.race(self)
	race.done.connect(func(): nodes.erase("race"), CONNECT_DEFERRED)
	spectator.watch(race.feed("127.0.0.1:0", 0), self)
	adopt("race", race, NOTIFICATION_PROCESS)
	adopt("watch", spectator, NOTIFICATION_PROCESS)
	await spectator.done
	assert(spectator.result() != null)
	print("%d\t%d\t%d" % [took.check / 240, took.race / 240, took.watch / 240])
	get_tree().quit()
