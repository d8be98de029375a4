# libraries.sh BIN KIND...: BIN has libskidline_c.so, timed (Rust), timed-c and Timed.exe. SIZES is a list of SEATS,BYTES,FRAMES.
# Columns, in microseconds of CPU: check_determinism a frame; join; the game's thread and the process, a seat and frame; verify. Then the race's seconds, and the load.
bin=$1; shift; export LD_LIBRARY_PATH=$bin
for size in ${SIZES:-2,256,360 12,256,360 2,1048576,360 12,1048576,360}; do for kind; do
    case $kind in c) run=$bin/timed-c ;; sharp) run="mono $bin/Timed.exe" ;; *) run="$bin/timed $kind" ;; esac
    work=$(mktemp -d)
    echo -e "$kind\t$size\t$(cd "$work" && timeout 100 $run ${size//,/ })\t$(cut -d' ' -f1 /proc/loadavg)"
    rm -r "$work"
done; done
