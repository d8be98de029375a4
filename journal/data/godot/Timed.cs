// Timed.exe flat|owned BYTES: as timed.c. It includes Mono's compiling.
using System; using System.IO; using System.Runtime.InteropServices; using System.Threading; using Skidline;
class Flat : Game
{
    public override int StateSize => Timed.Bytes; public override int Seats => 1; public override ulong Buttons => 0;
    public override void Start(Span<byte> state) { }
    public override void Step(Span<byte> state, int frame, ReadOnlySpan<SeatInput> inputs) => Timed.Step(state, frame, inputs);
    public override void Rank(ReadOnlySpan<byte> state, Span<byte> seats) => seats[0] = 0;
    public override bool IsOver(ReadOnlySpan<byte> state) => MemoryMarshal.Read<int>(state) >= 239;
}
class Owned : Game<byte[]>
{
    public override int Seats => 1; public override ulong Buttons => 0;
    public override byte[] Start() => new byte[Timed.Bytes];
    public override void Step(byte[] state, int frame, ReadOnlySpan<SeatInput> inputs) => Timed.Step(state, frame, inputs);
    public override void Rank(byte[] state, Span<byte> seats) => seats[0] = 0;
    public override bool IsOver(byte[] state) => BitConverter.ToInt32(state, 0) >= 239;
    public override byte[] Copy(byte[] state) => (byte[])state.Clone();
    public override void Save(byte[] state, Stream bytes) => bytes.Write(state, 0, state.Length);
    public override byte[] Load(ReadOnlySpan<byte> bytes) => bytes.ToArray();
}
static class Timed
{
    public static int Bytes;
    [DllImport("libc")] static extern int clock_gettime(int clock, long[] time);
    static double Us() { var t = new long[2]; clock_gettime(3, t); return t[0] * 1e6 + t[1] / 1e3; }
    public static void Step(Span<byte> state, int frame, ReadOnlySpan<SeatInput> inputs)
    {
        MemoryMarshal.Write(state, ref frame);
        state[4 + frame * 4099 % (Bytes - 4)] ^= (byte)(inputs[0].Bits | 16);
    }
    static void Main(string[] args)
    {
        Bytes = int.Parse(args[1]);
        Func<Game> make = () => args[0] == "flat" ? (Game)new Flat() : new Owned();
        double check = -Us(), raced = 0, watched = 0;
        using (var it = new PacedCheck(make(), 240, (frame, seat) => (ulong)frame & 1)) while (!it.Poll()) { }
        check += Us();
        Race.CreateKey("key");
        using (var party = Party.Host(new PartyOptions { KeyPath = "key", Listen = "127.0.0.1:0" }))
        {
            party.SetReady(true);
            for (News news; !party.Poll(out news) || news.Kind != NewsKind.Go; Thread.Sleep(16))
            {
                if (news.Kind == NewsKind.Load) party.Loaded();
                if (party.Overview().CanStartWithAll) party.Start();
            }
            using (var peer = party.Race(make(), "data"))
            using (var feed = Feed.At(peer, "127.0.0.1:0"))
            using (var spectator = new Spectator(feed.Link(), rules => make()))
            {
                for (bool hasRaced = false, hasWatched = false; !hasWatched; Thread.Sleep(16))
                {
                    raced -= Us(); hasRaced = hasRaced || peer.Refresh(1).Done; raced += Us();
                    watched -= Us(); hasWatched = spectator.Refresh().Done; watched += Us();
                }
                spectator.Result();
            }
        }
        Console.WriteLine($"{check / 240:F0}\t{raced / 240:F0}\t{watched / 240:F0}");
    }
}
