# timed.sh BIN: BIN has release builds of libskidline_{c,godot}.so, of timed.rs as `timed`, and `timed-c` and Timed.exe. GODOT is as for crates/godot/test.
bin=$1; here=$(dirname "$(realpath "$0")"); export LD_LIBRARY_PATH=$bin
for bytes in 256 1048576; do for kind in rust bevy c-flat c-owned sharp-flat sharp-owned godot-flat godot-owned; do
    work=$(mktemp -d); export HOME=$work KIND=${kind#*-} BYTES=$bytes FOLDER=$work/data TEST=timed
    case $kind in
    c-*) run="$bin/timed-c $KIND $bytes" ;;
    sharp-*) run="mono $bin/Timed.exe $KIND $bytes" ;;
    godot-*)
        [ $kind$bytes != godot-owned1048576 ] || BYTES=65536
        cp -r "$here/../../../crates/godot/project" "$work"; cp "$here/timed.gd" "$work/project/tests"; cp "$bin/libskidline_godot.so" "$work/project/addons/skidline/bin"
        run="$GODOT --headless --max-fps 60 --path project --script res://tests/run.gd" ;;
    *) run="$bin/timed $kind $bytes" ;;
    esac
    echo -e "$kind\t$BYTES\t$(cd "$work" && timeout 100 $run 2>&1 | tail -n1)\t$(cut -d' ' -f1 /proc/loadavg)"
    rm -r "$work"
done; done
