// Timed.exe SEATS BYTES FRAMES: as timed.rs. The first call of each kind includes Mono's compiling.
using System; using System.IO; using System.Linq; using System.Runtime.InteropServices; using Skidline;
class Timed : Game
{
    static int n, bytes, frames;
    [DllImport("libc")] static extern int clock_gettime(int clock, long[] time);
    static double Us(int clock) { var t = new long[2]; clock_gettime(clock, t); return t[0] * 1e6 + t[1] / 1e3; }
    public override int StateSize => bytes;
    public override int Seats => n;
    public override ulong Buttons => 1;
    public override void Start(Span<byte> state) { }
    public override void Step(Span<byte> state, int frame, ReadOnlySpan<SeatInput> inputs)
    {
        ulong sum = 0;
        foreach (var it in inputs.ToArray()) sum += it.Bits;
        MemoryMarshal.Write(state, ref frame);
        state[4 + frame * 4099 % (bytes - 4)] ^= (byte)(sum | 16);
    }
    public override void Rank(ReadOnlySpan<byte> state, Span<byte> seats) { for (var i = 0; i < n; i++) seats[i] = (byte)i; }
    public override bool IsOver(ReadOnlySpan<byte> state) => MemoryMarshal.Read<int>(state) >= frames;
    static string List(Func<int, string> item) => "[\"" + string.Join("\",\"", Enumerable.Range(0, n).Select(item)) + "\"]";
    static void Main(string[] args)
    {
        n = int.Parse(args[0]); bytes = int.Parse(args[1]); frames = int.Parse(args[2]);
        var began = Us(3);
        Race.CheckDeterminism(new Timed(), 120, (frame, seat) => (ulong)(frame & 1));
        var check = (Us(3) - began) / 120;
        File.WriteAllText("roster.json", "{\"race\":\"timed\",\"keys\":" + List(i => Race.CreateKey(i + ".key")) + ",\"first_lives\":" + List(i => Race.DrawLife()) + ",\"addresses\":" + List(i => "127.0.0.1:" + (18820 + i)) + "}");
        began = Us(3);
        var peers = Enumerable.Range(0, n).Select(i => new Peer(new Timed(), new Options { KeyPath = i + ".key", RosterPath = "roster.json", DataPath = "" + i })).ToArray();
        double joined = (Us(3) - began) / n, thread = Us(3), process = Us(2), clock = Us(1), took = 0;
        for (int turn = 1, done = 0; done < n; turn++)
        {
            var r = peers.Select((it, i) => it.Refresh((ulong)((turn + 3 * i) / 10 % 2))).ToArray();
            done = r.Count(it => it.Done);
            if (took == 0 && r[0].Frame >= frames) { thread = Us(3) - thread; process = Us(2) - process; took = Us(1) - clock; }
            System.Threading.Thread.Sleep((int)Math.Max(0, (clock + turn * 1e6 / 60 - Us(1)) / 1e3));
        }
        began = Us(3);
        Race.Verify("0/result.json", "roster.json");
        Console.WriteLine($"{check:F0}\t{joined:F0}\t{thread / n / frames:F0}\t{process / n / frames:F0}\t{Us(3) - began:F0}\t{took / 1e6:F1}");
        foreach (var it in peers) it.Dispose();
    }
}
