// The program of ../examples/snakes.c, whose state here is a list: Snakes check [LAG], Snakes race FOLDER, or Snakes watch LINK

using System;
using System.Collections.Generic;
using System.IO;
using System.Threading;
using Skidline;

sealed class Snakes : Game<List<byte>>
{
    public int Goal = 240;
    public bool Lags;
    public byte PutAt, SeenAt;

    public override int Seats => 1;

    public override ulong Buttons => 0;

    public override string Rules => $"snakes {Goal}";

    public override List<byte> Start() => new List<byte>();

    public override void Step(List<byte> joints, int frame, ReadOnlySpan<SeatInput> inputs)
    {
        if (inputs[0].Bits != 0) joints.Add((byte)(inputs[0].Bits + (Lags && frame == 30 ? SeenAt : 0u)));
        PutAt = (byte)frame;
    }

    public override void Rank(List<byte> joints, Span<byte> seats) => seats[0] = 0;

    public override bool IsOver(List<byte> joints) => joints.Count >= Goal;

    public override List<byte> Copy(List<byte> joints) => new List<byte>(joints);

    public override void Save(List<byte> joints, Stream bytes) => bytes.Write(joints.ToArray(), 0, joints.Count);

    public override List<byte> Load(ReadOnlySpan<byte> bytes) => new List<byte>(bytes.ToArray());
}

static class Program
{
    static void Tell(Statement result, List<byte> joints) => Console.WriteLine(
        $"verified: frame {result.Frame}, hash {BitConverter.ToString(result.Hash).Replace("-", "").ToLower()}, {joints.Count} joints");

    static void Check(Snakes game)
    {
        Func<int, int, ulong> eat = (frame, seat) => (ulong)frame % 7;
        Race.CheckDeterminism(game, 1000, eat);
        Console.WriteLine("it passes in one call");
        // In Unity, poll it in FixedUpdate.
        using (var check = new PacedCheck(game, 1000, eat))
            while (!check.Poll()) game.SeenAt = game.PutAt;
        Console.WriteLine("it passes the paced check");
    }

    static void RaceAlone(Snakes game, string folder)
    {
        if (!File.Exists(folder + ".key")) Race.CreateKey(folder + ".key");
        using (var party = Party.Host(new PartyOptions { KeyPath = folder + ".key", Listen = "127.0.0.1:0" }))
        {
            party.SetReady(true);
            for (News news; !party.Poll(out news) || news.Kind != NewsKind.Go; Thread.Sleep(16))
            {
                if (news.Kind == NewsKind.Load) party.Loaded();
                if (party.Overview().CanStartWithAll) party.Start();
            }
            var introducer = Environment.GetEnvironmentVariable("INTRODUCER");
            using (var peer = party.Race(game, folder))
            using (var feed = introducer == null ? Feed.At(peer, "127.0.0.1:0") : Feed.Through(peer, introducer))
            {
                Console.WriteLine(feed.Link());
                for (var dice = new Random(); !peer.Refresh((ulong)dice.Next(1, 10)).Done;) Thread.Sleep(16);
                Tell(peer.Result(), game.Of(peer.Current));
                while (feed.Link() != "") Thread.Sleep(16);
            }
        }
    }

    static void Watch(Snakes game, string link)
    {
        using (var spectator = new Spectator(link, rules => rules.StartsWith("snakes ") && int.TryParse(rules.Substring(7), out game.Goal) ? game : null))
        {
            while (!spectator.Refresh().Done) Thread.Sleep(16);
            Tell(spectator.Result(), game.Of(spectator.Current));
        }
    }

    static void Main(string[] args)
    {
        if (args[0] == "check") Check(new Snakes { Lags = args.Length > 1 });
        else if (args[0] == "race") RaceAlone(new Snakes(), args[1]);
        else Watch(new Snakes(), args[1]);
    }
}
