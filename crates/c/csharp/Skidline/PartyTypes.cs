// The plain types of a party. skidline.h says what each member means, and a test keeps the two in step.

#pragma warning disable 649 // The library writes the fields.

namespace Skidline
{
    public enum NewsKind { None, Joined, Left, Host, Changed, Message, Load, Go, CalledOff }

    public enum Phase { Joining, Unanswered, OtherBuild, Full, Gathering, Ready, Starting, Loading, Loaded, Racing }

    unsafe public struct News
    {
        public NewsKind Kind;
        public byte Place;
        ushort size;
        fixed byte bytes[2048];

        public byte[] Bytes { get { fixed (byte* it = bytes) return Native.Bytes(it, size); } }
    }

    unsafe public struct Person
    {
        fixed byte key[65];
        fixed byte name[65];
        public byte Place;
        ushort choiceSize;
        fixed byte choice[512];

        public string Key { get { fixed (byte* it = key) return Native.Text(it); } }

        public string Name { get { fixed (byte* it = name) return Native.Text(it); } }

        public byte[] Choice { get { fixed (byte* it = choice) return Native.Bytes(it, choiceSize); } }
    }

    public struct Member
    {
        public Person Person;
        public Phase Phase;
        public uint RoundTripUs;
        byte isHost;

        public bool IsHost => isHost != 0;
    }

    unsafe public struct Overview
    {
        public Phase Phase;
        public byte Place;
        byte isHost;
        byte canStartWithAll;
        public byte Members;
        public byte CupRaced;
        public byte CupRaces;
        byte isCupOver;
        ushort settingsSize;
        fixed byte settings[2048];

        public bool IsHost => isHost != 0;

        public bool CanStartWithAll => canStartWithAll != 0;

        public bool IsCupOver => isCupOver != 0;

        public byte[] Settings { get { fixed (byte* it = settings) return Native.Bytes(it, settingsSize); } }
    }

    unsafe public struct Start
    {
        public uint Number;
        fixed byte seed[32];
        public byte Seats;
        public byte Seat;
        public byte InputDelay;
        ushort settingsSize;
        fixed byte settings[2048];

        public byte[] Seed { get { fixed (byte* it = seed) return Native.Bytes(it, 32); } }

        public byte[] Settings { get { fixed (byte* it = settings) return Native.Bytes(it, settingsSize); } }
    }

    unsafe public struct Score
    {
        fixed byte key[65];
        public uint Points;
        fixed byte places[16];
        public byte Guest;
        public byte Bot;

        public string Key { get { fixed (byte* it = key) return Native.Text(it); } }

        public byte[] Places { get { fixed (byte* it = places) return Native.Bytes(it, 16); } }
    }
}
