# The example, which also says what it has been told.
# With --quits it leaves the cup's last race, with --closes its window is closed, and with --bug its physics goes wrong once.
extends "../main.gd"

var counts := {"effect_predicted": 0, "effect_confirmed": 0, "effect_cancelled": 0, "corrected": 0, "settled": 0}


class Buggy extends Karts:
	func _race_step(state: Dictionary, frame: int, inputs: Array) -> Dictionary:
		if frame == 70:
			state.karts[1].at.x += 0.001
		return super(state, frame, inputs)


func _init() -> void:
	if "--bug" in OS.get_cmdline_user_args():
		game.free()
		game = Buggy.new()
	game.laps = 2
	party.cup_races = int(OS.get_environment("RACES"))
	party.trace = true


func begin(started: SkidlineRace) -> void:
	super(started)
	for name: String in counts:
		race.connect(name, func(_one: Variant, _other: Variant) -> void: counts[name] += 1)
	race.settled.connect(settle)
	race.seat_ruled.connect(func(seat: int, ruling: Dictionary) -> void: print("seat ", seat, " is ruled ", ruling))
	race.done.connect(func() -> void: print("summary ", JSON.stringify(race.summary().merged(counts))))
	if "league" not in args:
		party.send("good luck".to_utf8_buffer())


func settle(frame: int, _state: Dictionary) -> void:
	if frame != 200:
		return
	print("frame 200 of race ", party.cup().get("raced", 1), " is final")
	if "quits" in args and party.cup().raced == party.cup().races:
		race.leave()
	if "closes" in args:
		# As the engine does it.
		get_tree().root.propagate_notification.call_deferred(NOTIFICATION_WM_CLOSE_REQUEST)
		get_tree().quit.call_deferred()
