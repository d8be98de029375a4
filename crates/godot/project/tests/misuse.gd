# A mistake is an error with a sentence, and nothing that follows from it is signed. It prints a line for each that is not.
extends Node

var party := SkidlineParty.new()
var checker := SkidlineCheck.new()


class Counter extends Node:
	var mistake := ""

	func _race_input() -> Variant:
		return "left" if mistake == "input" else 1

	func _race_start() -> Dictionary:
		return {"count": 0, "body": self if mistake == "object" else null}

	func _race_step(state: Dictionary, frame: int, _inputs: Array) -> Dictionary:
		if frame == 5 and mistake == "error":
			state.count += state.missing
		state.count += randi() if mistake == "dice" else 1
		return state

	func _race_ranking(state: Dictionary) -> Array:
		return [] if state.count < 20 else [1] if mistake == "ranking" else [0]

	func _race_details(state: Dictionary) -> Dictionary:
		return {"laps": 1} if mistake == "details" and state.count > 0 else {"payload": PackedByteArray([state.count])}


func expect(said: String, part: String) -> void:
	if not said.contains(part):
		print("WRONG: \"%s\" lacks \"%s\"" % [said, part])


func refused(has_worked: bool, node: Node, part: String) -> void:
	expect("it worked" if has_worked else node.last_error, part)


func counter(mistake: String) -> Counter:
	var game := Counter.new()
	game.mistake = mistake
	add_child(game)
	return game


func call_race() -> void:
	party.set_ready(true)
	while not party.can_start_with_all():
		await get_tree().process_frame
	party.start()
	await party.go


func race(mistake: String) -> String:
	await call_race()
	var game := counter(mistake)
	var its := party.race(game)
	if mistake == "freed":
		game.queue_free()
	await its.done
	var said := "%s %s" % [its.last_error, its.result()]
	its.queue_free()
	return said


func _ready() -> void:
	add_child(party)
	add_child(checker)
	party.load_race.connect(func(_start: Dictionary) -> void: party.loaded())
	party.data_folder = OS.get_environment("FOLDER")
	refused(party.set_ready(true), party, "in no party")
	refused(party.host(), party, "give an introducer")
	party.listen = "127.0.0.1:0"
	refused(party.join("nonsense"), party, "invitation")
	for config: Dictionary in [{"input_dealy": 2}, {"input_delay": -1}, {"input_delay": Vector2.ONE}]:
		party.config = config
		refused(party.host(), party, "input_de" if config.values()[0] is int else "is not a flag")
	party.config = {}
	party.hide_address = true
	refused(party.host(), party, "needs an introducer")
	party.hide_address = false
	party.host()
	refused(party.host(), party, "leave that first")
	refused(party.race(counter("")) != null, party, "race")

	await call_race()
	refused(party.race(self) != null, party, "no method _race_start")
	refused(party.race(counter("object")) != null, party, "can't be copied or sent")
	party.sit_out()
	expect(await race("error"), "_race_step returned an empty state <null>")
	expect(await race("input"), "not an int <null>")
	expect(await race("ranking"), "seat 1 is not in this race, but is in the game's ranking <null>")
	expect(await race("details"), "the details can't have laps: 1 <null>")
	expect(await race("freed"), "left the tree before its race was done <null>")
	expect(await race(""), "\"payload\": [20]")

	var one := func(_frame: int, _seat: int) -> int: return 1
	for mistake: String in ["dice", "error", "object"]:
		checker.run(counter(mistake), 1, 100, one)
		expect(await checker.finished, {"dice": "frame 0 differs after a rollback: count is", "error": "empty state", "object": "can't be copied"}[mistake])
	checker.run(counter(""), 13, 100, one)
	expect(await checker.finished, "between 1 and 12")

	var league := SkidlineLeague.new()
	var spectator := SkidlineSpectator.new()
	add_child(league)
	add_child(spectator)
	refused(league.queue({}), league, "in no league")
	refused(league.race(counter("")) != null, league, "no race to start")
	league.league_key = "00"
	refused(league.open(), league, "64 hex digits")
	refused(spectator.watch("nonsense", counter("")), spectator, "not a whole link")
	print("every mistake was tried")
	get_tree().quit()
