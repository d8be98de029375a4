// One player in the cup of ../examples/cup.c: Cup FOLDER PLAYERS to host, or Cup FOLDER PLAYERS INVITATION

using System;
using System.Collections.Generic;
using System.IO;
using System.Linq;
using System.Runtime.InteropServices;
using System.Text;
using System.Threading;
using Skidline;

// Its state is the line, who has just splashed, and the distance of each seat, each guest and the bot.
sealed class Sprint : Game
{
    const int Guests = 2 + Race.MaxSeats, Pacer = Guests + Race.MaxSeats;
    public Start Call;

    public override int Seats => Call.Seats;

    public override int StateSize => (Pacer + 1) * sizeof(uint);

    public override ulong Buttons => 0;

    static uint[] Numbers(ReadOnlySpan<byte> state) => MemoryMarshal.Cast<byte, uint>(state).ToArray();

    public override void Start(Span<byte> state) => BitConverter.GetBytes(300 + Call.Seed[0]).CopyTo(state);

    public override void Step(Span<byte> state, int frame, ReadOnlySpan<SeatInput> inputs)
    {
        var river = MemoryMarshal.Cast<byte, uint>(state);
        river[1] = 0;
        river[Pacer] += 5;
        for (var seat = 0; seat < Seats; seat++)
        {
            river[2 + seat] += (uint)(inputs[seat].Bits % 16);
            river[Guests + seat] += (uint)(inputs[seat].Bits / 16 % 16);
            if (inputs[seat].Bits % 16 == 9) river[1] |= 1u << seat;
        }
    }

    public override void Effects(ReadOnlySpan<byte> state, List<ulong> ids)
    {
        var splashes = Numbers(state)[1];
        for (var seat = 0; seat < Seats; seat++)
            if ((splashes >> seat & 1) == 1) ids.Add((ulong)seat);
    }

    public override void Rank(ReadOnlySpan<byte> state, Span<byte> seats)
    {
        var river = Numbers(state);
        Enumerable.Range(0, Seats).OrderBy(seat => ~river[2 + seat]).Select(seat => (byte)seat).ToArray().CopyTo(seats);
    }

    public override int Order(ReadOnlySpan<byte> state, Span<byte> racers)
    {
        var river = Numbers(state);
        var seats = Enumerable.Range(0, Seats).Select(seat => new { Racer = (byte)seat, Rowed = river[2 + seat] });
        var guests = Enumerable.Range(0, Seats).Select(seat => new { Racer = Race.Guest(seat, 1), Rowed = river[Guests + seat] });
        var all = seats.Concat(guests).Append(new { Racer = Race.Bot(0), Rowed = river[Pacer] });
        all.OrderBy(it => ~it.Rowed).Select(it => it.Racer).ToArray().CopyTo(racers);
        return 2 * Seats + 1;
    }

    public override bool IsOver(ReadOnlySpan<byte> state) => Numbers(state).Skip(2).Take(Seats).Max() >= Numbers(state)[0];
}

static class Program
{
    static readonly int[] splashes = new int[3];
    static int corrections;
    static uint stroke;
    static Sprint sprint;
    static Peer peer, scored;

    static string Text(byte[] bytes) => Encoding.UTF8.GetString(bytes);

    static void Hear(Party party, string folder)
    {
        while (party.Poll(out var news))
        {
            if (news.Kind == NewsKind.Message) Console.WriteLine($"{news.Place} says {Text(news.Bytes)}");
            if (news.Kind == NewsKind.CalledOff) party.SetReady(true);
            if (news.Kind == NewsKind.Load)
            {
                // Take as long as you need: the party waits.
                var start = party.LastStart();
                var seats = string.Concat(party.Seats().Select(it => $" {it.Name} in a {Text(it.Choice)}"));
                Console.WriteLine($"race {start.Number} on the {Text(start.Settings)}, seed {start.Seed[0]}:{seats}");
                sprint = new Sprint { Call = start };
                party.Loaded();
            }
            if (news.Kind == NewsKind.Go)
            {
                peer = party.Race(sprint, folder);
                party.Send(Race.NoPlace, Encoding.UTF8.GetBytes("good luck"));
            }
        }
    }

    // One refresh of the display. Says whether the race is done.
    static bool Row(Party party)
    {
        var refresh = peer.Refresh((ulong)(stroke++ % 10 + peer.Seat % 3 + 16 * (3 + peer.Seat % 4)));
        // A player who was removed has no result. It gets that from the others, and has a seat in the next race.
        if ((refresh.Status == Status.Finished || refresh.Status == Status.Void) && scored != peer) party.Score(scored = peer);
        foreach (var effect in peer.Effects().ToArray()) splashes[(int)effect.Stage]++;
        byte[] was = new byte[sprint.StateSize], now = new byte[sprint.StateSize];
        if (peer.Correction(was, now) != Race.NoFrame && !was.SequenceEqual(now)) corrections++;
        return refresh.Done;
    }

    static void Show(Statement result) =>
        Console.WriteLine("order:" + string.Concat(Enumerable.Range(0, result.Racers).Select(at => $" {result.OrderPlaces[at]}. {result.Order[at]}")));

    static void Main(string[] args)
    {
        var options = new PartyOptions { KeyPath = args[0] + ".key", Name = args[0], Listen = "127.0.0.1:0", Config = Race.ResponsiveConfig(), Trace = true };
        options.Introducer = Environment.GetEnvironmentVariable("INTRODUCER");
        options.HideAddress = Environment.GetEnvironmentVariable("HIDE") != null;
        if (!File.Exists(options.KeyPath)) Race.CreateKey(options.KeyPath);
        using (var party = args.Length > 2 ? Party.Join(options, args[2]) : Party.Host(options))
        {
            if (args.Length == 2)
            {
                party.SetSettings(Encoding.UTF8.GetBytes("Thames"));
                Console.WriteLine(party.Invitation());
            }
            party.Choose(Encoding.UTF8.GetBytes("kayak"));
            party.SetReady(true);
            // In Unity, this is Update.
            for (; ; Thread.Sleep(16))
            {
                Hear(party, args[0]);
                var view = party.Overview();
                if (view.CanStartWithAll && party.Members().Count(it => it.Phase == Phase.Ready) == int.Parse(args[1])) party.Start();
                if (peer == null && view.IsCupOver) break;
                if (peer == null || !Row(party)) continue;
                if (scored == peer) Show(peer.Result());
                if (peer.ProofJson() != "") Console.WriteLine("somebody cheated");
                peer.Dispose();
                peer = null;
                party.SetReady(view.CupRaced < view.CupRaces);
            }
            foreach (var it in party.Cup()) Console.WriteLine($"cup: {it.Key} has {it.Points}, and came {it.Places[3]} in the last");
            foreach (var it in party.Table())
            {
                var what = it.Bot != Race.NoPlace ? "the bot" : it.Guest > 0 ? "the guest of " : "";
                Console.WriteLine($"table: {what}{it.Key} has {it.Points}");
            }
        }
        Console.WriteLine($"predicted {splashes[0]} confirmed {splashes[1]} cancelled {splashes[2]} corrections {corrections}");
    }
}
