// A closed party races once over a platform's own sockets: Valve's GameNetworkingSockets, whose interface is that of Steam's.
//
//   valve key FILE            makes a key, and prints its public half
//   valve PLACE PORT KEY...   races as that place, whose key is in PLACE.key. Place N listens on loopback, at PORT + N
//
// On Steam the lobby passes the keys round, and CreateListenSocketP2P and ConnectP2P take the place of the two calls that have an address.

#include <steam/isteamnetworkingutils.h>
#include <steam/steamnetworkingsockets.h>

#include <atomic>
#include <chrono>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <string>
#include <thread>

#include "skidline.h"

static void check(SkidlineCode code) {
    if (code != SKIDLINE_CODE_OK) fprintf(stderr, "%s\n", skidline_last_error()), exit(1);
}

// ---- The transport. The library calls `send_to` and `receive` on its own threads.

// Each dials all the others, reads every connection, and sends on the newest. So one who has restarted is reached as soon as it dials.
static std::atomic<HSteamNetConnection> links[SKIDLINE_MAX_SEATS];
static HSteamNetPollGroup incoming;
static int me, seats, first_port;

static SteamNetworkingIPAddr address_of(int place) {
    SteamNetworkingIPAddr address;
    address.SetIPv4(0x7f000001, first_port + place);
    return address;
}

static void connection_changed(SteamNetConnectionStatusChangedCallback_t *change) {
    int state = change->m_info.m_eState;
    if (state == k_ESteamNetworkingConnectionState_Connecting && change->m_info.m_hListenSocket) {
        SteamNetworkingSockets()->AcceptConnection(change->m_hConn);
        SteamNetworkingSockets()->SetConnectionPollGroup(change->m_hConn, incoming);
        // On Steam, look its SteamID up in the lobby. That is proved, where this is only its word.
        const char *name = change->m_info.m_identityRemote.GetGenericString();
        if (name && unsigned(atoi(name)) < unsigned(seats)) links[atoi(name)] = change->m_hConn;
    } else if (state == k_ESteamNetworkingConnectionState_ClosedByPeer || state == k_ESteamNetworkingConnectionState_ProblemDetectedLocally) {
        SteamNetworkingSockets()->CloseConnection(change->m_hConn, 0, nullptr, false);
        for (auto &link : links)
            if (link == change->m_hConn) link = k_HSteamNetConnection_Invalid;
    }
}

static void keep_links() {
    SteamNetworkingSockets()->RunCallbacks();
    for (int place = 0; place < seats; place++)
        if (place != me && links[place] == k_HSteamNetConnection_Invalid) {
            links[place] = SteamNetworkingSockets()->ConnectByIPAddress(address_of(place), 0, nullptr);
            SteamNetworkingSockets()->SetConnectionPollGroup(links[place], incoming);
        }
}

static void send_to(void *, uint8_t place, const uint8_t *bytes, size_t size) {
    SteamNetworkingSockets()->SendMessageToConnection(links[place], bytes, size, k_nSteamNetworkingSend_UnreliableNoDelay, nullptr);
}

static size_t receive(void *, uint8_t *bytes) {
    SteamNetworkingMessage_t *message;
    if (SteamNetworkingSockets()->ReceiveMessagesOnPollGroup(incoming, &message, 1) != 1) return 0;
    size_t size = message->m_cbSize;
    if (size <= SKIDLINE_MAX_DATAGRAM) memcpy(bytes, message->m_pData, size);
    message->Release();
    return size;
}

static void open_sockets() {
    SteamNetworkingErrMsg why;
    SteamNetworkingIdentity identity;
    identity.SetGenericString(std::to_string(me).c_str());
    if (!GameNetworkingSockets_Init(&identity, why)) fprintf(stderr, "%s\n", why), exit(1);
    SteamNetworkingUtils()->SetGlobalCallback_SteamNetConnectionStatusChanged(connection_changed);
    incoming = SteamNetworkingSockets()->CreatePollGroup();
    if (!SteamNetworkingSockets()->CreateListenSocketIP(address_of(me), 0, nullptr)) fputs("can't listen\n", stderr), exit(1);
}

// ---- The game: ten seconds of pedalling.

struct Track {
    int32_t frame, distance[SKIDLINE_MAX_SEATS];
};

static SkidlineGame game_for(size_t count) {
    static size_t riders;
    SkidlineGame game = {};
    game.state_size = sizeof(Track), game.seats = riders = count;
    game.start = [](void *, void *) {};
    game.step = [](void *, void *state, int32_t frame, const SkidlineInput *inputs) {
        auto track = static_cast<Track *>(state);
        track->frame = frame;
        for (size_t seat = 0; seat < riders; seat++) track->distance[seat] += inputs[seat].bits & 255;
    };
    game.ranking = [](void *, const void *state, uint8_t *order) {
        auto track = static_cast<const Track *>(state);
        for (uint8_t seat = 0; seat < riders; seat++) {
            int at = seat;
            for (; at > 0 && track->distance[order[at - 1]] < track->distance[seat]; at--) order[at] = order[at - 1];
            order[at] = seat;
        }
        return track->frame >= 600;
    };
    game.notice = [](void *, const SkidlineEvent *event) {
        if (event->kind == SKIDLINE_EVENT_KIND_CERTIFIED) printf("frame %d is certified\n", event->frame);
        if (event->kind == SKIDLINE_EVENT_KIND_LOADED) printf("rejoined from frame %d\n", event->frame);
    };
    return game;
}

int main(int argc, char **argv) {
    setvbuf(stdout, nullptr, _IOLBF, BUFSIZ);
    SkidlinePublicKey key;
    if (argc == 3 && strcmp(argv[1], "key") == 0) return check(skidline_create_key(argv[2], &key)), puts(key.hex), 0;
    if (argc < 5 || argc > 3 + SKIDLINE_MAX_SEATS) return fputs("usage: valve key FILE | valve PLACE PORT KEY...\n", stderr), 2;
    me = atoi(argv[1]), first_port = atoi(argv[2]), seats = argc - 3;
    open_sockets();

    char invitation[8192];
    size_t size;
    check(skidline_closed_invitation("valve", argv + 3, nullptr, seats, invitation, sizeof invitation, &size));
    std::string key_path = std::string(argv[1]) + ".key";
    SkidlineTransport transport = {nullptr, send_to, receive};
    SkidlinePartyOptions options = {};
    options.key_path = key_path.c_str(), options.transport = &transport;
    SkidlineParty party;
    check(skidline_party_join(&options, invitation, &party));
    check(skidline_party_set_ready(party, true));

    SkidlinePeer peer = 0;
    for (SkidlineRefresh refresh = {}; !refresh.done; std::this_thread::sleep_for(std::chrono::milliseconds(8))) {
        keep_links();
        SkidlineNews news;
        while (check(skidline_party_poll(party, &news)), news.kind != SKIDLINE_NEWS_KIND_NONE) {
            if (news.kind == SKIDLINE_NEWS_KIND_LOAD) check(skidline_party_loaded(party));
            if (news.kind == SKIDLINE_NEWS_KIND_CALLED_OFF) check(skidline_party_set_ready(party, true));
            if (news.kind != SKIDLINE_NEWS_KIND_GO) continue;
            SkidlineStart start;
            check(skidline_party_last_start(party, &start));
            SkidlineGame game = game_for(start.seats);
            check(skidline_party_race(party, &game, argv[1], false, &peer));
        }
        SkidlineOverview view;
        check(skidline_party_overview(party, &view));
        if (view.can_start_with_all && view.members == seats) check(skidline_party_start(party));
        Track track;
        if (peer) check(skidline_peer_refresh(peer, rand() & 255, nullptr, &track, sizeof track, &refresh));
    }

    SkidlineStatement result;
    check(skidline_peer_result(peer, &result));
    printf("verified: ranking");
    for (int at = 0; at < result.seats; at++) printf(" %d%s", result.ranking[at], result.removed[result.ranking[at]] ? " (removed)" : "");
    puts("");
    check(skidline_peer_free(peer));
    check(skidline_party_free(party));
    GameNetworkingSockets_Kill();
}
