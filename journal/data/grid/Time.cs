// As time.c, through C#. Each call is its first, so it includes Mono's compiling.
using System;
using System.Runtime.InteropServices;
using System.Threading;
using Skidline;

sealed class Solo : Game
{
    public int Bots, Size;
    public override int Seats => 1;
    public override int StateSize => Size;
    public override ulong Buttons => 0;
    public override void Start(Span<byte> state) { }
    public override void Step(Span<byte> state, int frame, ReadOnlySpan<SeatInput> inputs) => BitConverter.GetBytes(frame).CopyTo(state);
    public override void Rank(ReadOnlySpan<byte> state, Span<byte> seats) => seats.Fill(0);
    public override bool IsOver(ReadOnlySpan<byte> state) => MemoryMarshal.Read<int>(state) >= 60;
    public override int Order(ReadOnlySpan<byte> state, Span<byte> racers)
    {
        for (var bot = 0; bot < Bots; bot++) racers[bot] = Race.Bot(bot);
        racers[Bots] = 0;
        return Bots > 0 ? Bots + 1 : 0;
    }
}

static class Program
{
    [DllImport("libc")] static extern int clock_gettime(int clock, long[] time);
    static double Now() { var time = new long[2]; clock_gettime(3, time); return time[0] * 1e6 + time[1] / 1e3; }
    static void Time(string name, Action call) { var began = Now(); call(); Console.WriteLine($"{name} {Now() - began:F1}"); }

    static int Main(string[] args)
    {
        Now();
        if (args.Length > 2)
        {
            var league = new League(new LeagueOptions { Url = args[2], DataPath = args[3] });
            Time("queue", () => league.Queue(new Entry { Choice = args[4] }));
            Bulletin bulletin;
            while (!league.Poll(out bulletin) || bulletin.Kind != BulletinKind.Called) Thread.Sleep(16);
            Time("call", () => { league.Call().Seed.ToString(); foreach (var it in league.Seats()) it.Choice.ToString(); });
            return 0;
        }
        var game = new Solo { Bots = int.Parse(args[0]), Size = int.Parse(args[1]) };
        Race.CreateKey("key");
        using (var party = Party.Host(new PartyOptions { KeyPath = "key", Name = "A", Listen = "127.0.0.1:0" }))
        {
            party.SetReady(true);
            party.Start();
            News news;
            for (; !party.Poll(out news) || news.Kind != NewsKind.Go; Thread.Sleep(16))
                if (news.Kind == NewsKind.Load) party.Loaded();
            var peer = party.Race(game, "data");
            double all = 0;
            for (var done = false; !done; Thread.Sleep(16)) { var began = Now(); done = peer.Refresh(0).Done; all += Now() - began; }
            Console.WriteLine($"race {all:F1}");
            int racers = 0, lines = 0;
            Time("result", () => racers = peer.Result().Racers);
            Time("score", () => party.Score(peer));
            Time("table", () => lines = party.Table().Length);
            peer.Dispose();
            return racers == game.Bots + 1 && lines == racers ? 0 : 1;
        }
    }
}
