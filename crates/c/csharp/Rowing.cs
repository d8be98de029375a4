// One player in the race of ../examples/race.c, on a socket of the game's own:
// Rowing KEY ROSTER DATA OWN_ADDRESS EACH_SEATS_ADDRESS... [--one-thread]
// Or to find where players went wrong: Rowing --desync SEATS DATA...

using System;
using System.IO;
using System.Linq;
using System.Net;
using System.Net.Sockets;
using System.Runtime.InteropServices;
using System.Threading;
using Skidline;

sealed class Rowing : Game
{
    const uint Line = 400000, Strongest = 2000, Length = 10000;

    public static int Boats;

    public override int Seats => Boats;

    public override int StateSize => Seats * sizeof(uint);

    public override ulong Buttons => 0;

    public override string Build => "rowing 1";

    public static uint Distance(ReadOnlySpan<byte> state, int seat) => MemoryMarshal.Read<uint>(state.Slice(seat * sizeof(uint)));

    public override void Start(Span<byte> state) { } // All zeros will do.

    public override void Step(Span<byte> state, int frame, ReadOnlySpan<SeatInput> inputs)
    {
        var distances = MemoryMarshal.Cast<byte, uint>(state);
        for (var seat = 0; seat < Seats; seat++) distances[seat] += (uint)Math.Min(inputs[seat].Bits, Strongest);
    }

    public override void Rank(ReadOnlySpan<byte> state, Span<byte> seats)
    {
        var distances = MemoryMarshal.Cast<byte, uint>(state).ToArray();
        Enumerable.Range(0, Seats).OrderBy(seat => ~distances[seat]).Select(seat => (byte)seat).ToArray().CopyTo(seats);
    }

    public override bool IsOver(ReadOnlySpan<byte> state) => MemoryMarshal.Cast<byte, uint>(state).ToArray().Max() >= Line;

    public override int Details(ReadOnlySpan<byte> state, Span<bool> tied, Span<byte> teams, Span<byte> payload)
    {
        var seats = new byte[Seats];
        Rank(state, seats);
        for (var place = 1; place < Seats; place++)
            tied[seats[place]] = Distance(state, seats[place - 1]) - Distance(state, seats[place]) < Length;
        for (var seat = 0; seat < Seats; seat++) teams[seat] = (byte)(seat % 2);
        state.CopyTo(payload);
        return state.Length;
    }

    public override string Describe(ReadOnlySpan<byte> state) =>
        string.Concat(MemoryMarshal.Cast<byte, uint>(state).ToArray().Select((distance, seat) => $"distance[{seat}] = {distance}\n"));

    public override void Settled(ReadOnlySpan<byte> state, int frame, ReadOnlySpan<SeatInput> inputs)
    {
        if (frame % 60 == 0) Console.WriteLine($"frame {frame} is final");
    }

    public override void Notice(RaceEvent news)
    {
        if (news.Kind == EventKind.LinkUp) Console.WriteLine($"seat {news.Seat} is here");
        if (news.Kind == EventKind.Loaded) Console.WriteLine($"rejoined from frame {news.Frame}");
        if (news.Kind == EventKind.Diverged) Console.WriteLine($"diverged by frame {news.Frame}");
    }
}

// Steam's sockets, or the engine's, would go here.
sealed class Udp : ITransport
{
    readonly Socket socket = new Socket(AddressFamily.InterNetwork, SocketType.Dgram, ProtocolType.Udp) { Blocking = false };
    readonly byte[] buffer = new byte[Race.MaxDatagram];
    readonly IPEndPoint[] seats;

    public Udp(IPEndPoint own, IPEndPoint[] seats)
    {
        socket.Bind(own);
        this.seats = seats;
    }

    public void Send(int seat, ReadOnlySpan<byte> datagram)
    {
        try { socket.SendTo(datagram.ToArray(), seats[seat]); }
        catch (SocketException) { } // It is lost, as any datagram may be.
    }

    public int Receive(Span<byte> room)
    {
        var size = socket.Receive(buffer, 0, buffer.Length, SocketFlags.None, out _);
        buffer.AsSpan(0, size).CopyTo(room);
        return size;
    }
}

static class Program
{
    static ulong Rower(int frame, int seat) => (ulong)(500 + 100 * seat + frame / 10 % 5 * 100);

    static string Hex(byte[] bytes) => string.Concat(bytes.Select(part => part.ToString("x2")));

    static IPEndPoint Address(string text) => new IPEndPoint(IPAddress.Parse(text.Split(':')[0]), int.Parse(text.Split(':')[1]));

    // Gives null if the race was abandoned.
    static Statement? Row(Peer peer)
    {
        ulong pull = 0;
        float drawn = 0;
        var refresh = new Refresh();
        // In Unity, this is Update.
        for (; !refresh.Done; Thread.Sleep(16))
        {
            refresh = peer.Refresh(pull);
            float from = Rowing.Distance(peer.Previous, peer.Seat), to = Rowing.Distance(peer.Current, peer.Seat);
            drawn = from + (to - from) * refresh.Fraction;
            pull = Rower(refresh.Frame, peer.Seat);
        }
        Console.WriteLine($"rowed {drawn:F0}, and sent {peer.Stats().SentBytes} bytes");
        if (refresh.Unsaved) Console.Write(peer.Unsaved());
        if (refresh.Abandoned && peer.AbandonmentJson().EndsWith("}\n")) return null;
        if (!peer.ResultJson().EndsWith("}\n")) throw new Exception("the result's file is cut short");
        return peer.Result();
    }

    static int Main(string[] args)
    {
        if (args[0] == "--desync")
        {
            Rowing.Boats = int.Parse(args[1]);
            Console.Write(Race.FindDesync(new Rowing(), args.Skip(2).ToArray()));
            return 0;
        }
        var addresses = args.Skip(4).TakeWhile(it => !it.StartsWith("--")).Select(Address).ToArray();
        Rowing.Boats = addresses.Length;
        Race.CheckDeterminism(new Rowing(), 1000, Rower);
        var options = new Options { KeyPath = args[0], RosterPath = args[1], DataPath = args[2] };
        options.OneThread = args.Contains("--one-thread");
        options.Transport = new Udp(Address(args[3]), addresses);

        // A matchmaker would collect the lives, and hand out the roster.
        Console.WriteLine($"life {Race.DrawLife()}");
        while (!File.Exists(options.RosterPath)) Thread.Sleep(16);
        Statement? proved;
        try
        {
            using (var peer = new Peer(new Rowing(), options)) proved = Row(peer);
        }
        catch (SkidlineException error) when (error.Code == Code.AlreadyOver)
        {
            // A later race in the same folder has moved it aside.
            proved = null;
            foreach (var path in Directory.GetFiles(options.DataPath, "result.json", SearchOption.AllDirectories))
            {
                try { proved = Race.Verify(path, options.RosterPath); }
                catch (SkidlineException) { }
            }
            if (proved == null) throw;
        }

        if (proved == null)
        {
            var record = Race.VerifyAbandonment(Path.Combine(options.DataPath, "abandonment.json"), options.RosterPath);
            var lost = Enumerable.Range(0, Rowing.Boats).Where(seat => !record.WasInTouch(seat) && record.SilentMs[seat] > 1000);
            Console.WriteLine($"abandoned: seat {record.Ranking[0]} led at frame {record.Frame}, and lost {string.Join(" ", lost)}");
            return 0;
        }
        var result = proved.Value;
        Console.Write($"verified: frame {result.Frame}, hash {Hex(result.Hash)}, ranking {string.Join(" ", result.Ranking.Take(result.Seats))}");
        for (var seat = 0; seat < Rowing.Boats; seat++)
            Console.Write($"; place {result.Places[seat]} team {result.Teams[seat]} rowed {Rowing.Distance(result.Payload, seat)}");
        Console.WriteLine($"; id {Hex(result.Id)}");
        return result.Finished ? 0 : 1;
    }
}
