# Runs the script of this folder that TEST names, as the main scene.
extends SceneTree


func _initialize() -> void:
	root.add_child(load("res://tests/%s.gd" % OS.get_environment("TEST")).new())
