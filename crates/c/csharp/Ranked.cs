// One player in a league, with the game of ../examples/ranked.c: Ranked FOLDER URL RACES [MODE]

using System;
using System.Linq;
using System.Runtime.InteropServices;
using System.Threading;
using Skidline;

// Its state is the frames that are left, and each boat's distance.
sealed class TimeTrial : Game
{
    public const string Version = "time trial 1";
    public Call Call;

    public override string Build => Version;
    public override int Seats => Call.Seats;
    public override int StateSize => (1 + Race.MaxSeats) * sizeof(uint);
    public override ulong Buttons => 0;
    public override bool RunsOnAnyThread => true;

    public override void Start(Span<byte> state) => BitConverter.GetBytes(60 * Call.Seconds).CopyTo(state);

    public override void Step(Span<byte> state, int frame, ReadOnlySpan<SeatInput> inputs)
    {
        var river = MemoryMarshal.Cast<byte, uint>(state);
        if (river[0] > 0) river[0]--;
        for (var seat = 0; seat < Seats; seat++) river[1 + seat] += (uint)(inputs[seat].Bits % 16);
    }

    public override void Rank(ReadOnlySpan<byte> state, Span<byte> seats)
    {
        var rowed = MemoryMarshal.Cast<byte, uint>(state).Slice(1).ToArray();
        Enumerable.Range(0, Seats).OrderByDescending(seat => rowed[seat]).Select(Convert.ToByte).ToArray().CopyTo(seats);
    }

    public override bool IsOver(ReadOnlySpan<byte> state) => MemoryMarshal.Read<uint>(state) == 0;

    public override void Settled(ReadOnlySpan<byte> state, int frame, ReadOnlySpan<SeatInput> inputs)
    {
        if (frame % 180 == 0) Console.WriteLine($"frame {frame} is final");
    }
}

static class Program
{
    static League league;
    static Entry entry;
    static Peer peer;
    static int races;

    static void GoOn()
    {
        peer = null;
        if (races > 0) league.Queue(entry);
        else league.Close();
    }

    static void Begin()
    {
        var call = league.Call();
        Console.WriteLine($"{league.Seats()[call.Seat].Name} {(call.IsRejoin ? "rejoins" : "joins")} race {call.Race} in seat {call.Seat}, in mode {call.Mode} of season {call.Season}");
        var choices = league.Seats().Select(it => $"\"{it.Choice}\"").ToArray();
        Console.WriteLine($"the seed draws the choice {choices[call.Seed[0] % choices.Length]}, of {string.Join(" ", choices)}");
        races--;
        try { peer = league.Race(new TimeTrial { Call = call }); }
        catch (SkidlineException error) when (error.Code == Code.AlreadyOver) { GoOn(); }
    }

    // Says whether there is more to do. In Unity, this is Update.
    static bool Update()
    {
        if (peer != null && peer.Refresh((ulong)(6 + DateTime.UtcNow.Second % 3)).Done)
        {
            var summary = peer.Summary();
            Console.WriteLine($"{summary.Frames} frames, {summary.StalledFrames} stalled, lag {summary.LagMs} ms, {summary.Rejoins} rejoins, {summary.Desyncs} desyncs");
            peer.Dispose();
            GoOn();
        }
        while (league.Poll(out var news))
        {
            Console.WriteLine(news.Text);
            switch (news.Kind)
            {
                case BulletinKind.Ready: GoOn(); break;
                case BulletinKind.QueueLength: if (news.Waiting == 1) Console.WriteLine("A game could offer bots now."); break;
                case BulletinKind.Called: Begin(); break;
                case BulletinKind.CalledOff: peer.Abandon(); races++; GoOn(); break;
                case BulletinKind.Failed: Environment.ExitCode = 1; league.Close(); break;
                case BulletinKind.Closed: return false;
            }
        }
        return true;
    }

    static void Main(string[] args)
    {
        entry = new Entry { Name = args[0], Mode = args.ElementAtOrDefault(3), Choice = "Seine" };
        races = int.Parse(args[2]);
        var hides = Environment.GetEnvironmentVariable("HIDE") != null;
        using (league = new League(new LeagueOptions { Url = args[1], DataPath = args[0], Build = TimeTrial.Version, HideAddress = hides, Trace = true }))
            while (Update()) Thread.Sleep(16);
    }
}
