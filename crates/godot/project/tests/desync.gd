# Says where the race in FOLDER went wrong.
extends Node


func _ready() -> void:
	var game := preload("../karts.gd").new()
	add_child(game)
	for frame in 2:
		await get_tree().physics_frame
	print(SkidlineCheck.find_desync(game, [OS.get_environment("FOLDER")]))
	get_tree().quit()
