//! The state and its physics: ray-cast vehicles on a bumpy ring, with crates, item boxes, shells and boosts.

use rapier3d::control::{DynamicRayCastVehicleController, WheelTuning};
use rapier3d::parry::utils::Array2;
use rapier3d::prelude::*;
use serde::{Deserialize, Serialize};
use skidline_sync::Input;
use std::f32::consts::{PI, TAU};

const RADIUS: f32 = 70.0;
const HALF_WIDTH: f32 = 9.0;
const WALLS: usize = 48;
const CRATES: usize = 60;
const BOXES: usize = 12;

/// One gamepad, in 24 bits.
#[derive(Clone, Copy, Default, Debug, PartialEq)]
pub struct Pad {
    pub steer: i8,
    pub throttle: u8,
    pub buttons: u8,
}
pub const ITEM: u8 = 1;
pub const DRIFT: u8 = 2;
pub const REVERSE: u8 = 4;

impl Input for Pad {
    const BUTTONS: u64 = 0xff << 16;
    fn to_bits(self) -> u64 {
        u32::from_le_bytes([self.steer as u8, self.throttle, self.buttons, 0]).into()
    }
    fn from_bits(bits: u64) -> Pad {
        Pad { steer: bits as i8, throttle: (bits >> 8) as u8, buttons: (bits >> 16) as u8 }
    }
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub enum Item {
    Boost,
    Shell,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Kart {
    vehicle: DynamicRayCastVehicleController,
    angle: f32,
    /// Radians driven round the ring.
    pub progress: f32,
    pub item: Option<Item>,
    boost: u16,
    spin: u16,
    slow: u16,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Sound {
    Pickup(u8),
    Fire(u8),
    Hit(u8),
}

#[derive(Serialize, Deserialize)]
pub struct Physics(pub PhysicsWorld);

/// rapier's world has no `Clone`. What is left out here is its scratch space.
impl Clone for Physics {
    fn clone(&self) -> Physics {
        let it = &self.0;
        Physics(PhysicsWorld {
            gravity: it.gravity,
            integration_parameters: it.integration_parameters,
            islands: it.islands.clone(),
            broad_phase: it.broad_phase.clone(),
            narrow_phase: it.narrow_phase.clone(),
            bodies: it.bodies.clone(),
            colliders: it.colliders.clone(),
            ..PhysicsWorld::default()
        })
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Race {
    pub frames: i32,
    pub random: u64,
    pub karts: Vec<Kart>,
    /// Frames until each item box is back.
    boxes: [u16; BOXES],
    /// The body, its owner and its age.
    shells: Vec<(RigidBodyHandle, u8, u16)>,
    /// What happened in the last frame.
    pub sounds: Vec<Sound>,
    pub physics: Physics,
}

fn on_ring(angle: f32, radius: f32, height: f32) -> Vector {
    Vector::new(radius * libm::cosf(angle), height, radius * libm::sinf(angle))
}

/// The rotation that points a body's x axis along the ring.
fn along_ring(angle: f32) -> Rotation {
    let half = (-angle - PI / 2.0) / 2.0;
    Rotation::from_xyzw(0.0, libm::sinf(half), 0.0, libm::cosf(half))
}

fn ring_pose(angle: f32, radius: f32, height: f32) -> Pose {
    Pose::from_parts(on_ring(angle, radius, height), along_ring(angle))
}

fn box_position(index: usize) -> Vector {
    on_ring((index / 3) as f32 * TAU / 4.0 + 0.5, RADIUS + (index % 3) as f32 * 5.0 - 5.0, 0.7)
}

impl Race {
    pub fn new(karts: usize, seed: u64) -> Race {
        let mut world = PhysicsWorld::new();
        world.integration_parameters.dt = 1.0 / 60.0;
        let heights = Array2::from_fn(49, 49, |x, z| {
            0.15 * libm::sinf(x as f32 * 0.9) * libm::cosf(z as f32 * 0.7)
        });
        world.insert_collider(
            ColliderBuilder::heightfield(heights, Vector::new(180.0, 1.0, 180.0)),
            None,
        );
        for index in 0..WALLS * 2 {
            let radius = RADIUS + if index < WALLS { -HALF_WIDTH } else { HALF_WIDTH };
            let wall = ColliderBuilder::cuboid(radius * PI / WALLS as f32, 2.0, 0.5).friction(0.0);
            world.insert_collider(
                wall.position(ring_pose(index as f32 * TAU / WALLS as f32, radius, 1.0)),
                None,
            );
        }
        for index in 0..CRATES {
            let angle = 0.3 + 5.4 * index as f32 / CRATES as f32;
            let pose = ring_pose(angle, RADIUS + (index * 5 % 13) as f32 - 6.0, 0.8);
            world.insert(
                RigidBodyBuilder::dynamic().pose(pose),
                ColliderBuilder::cuboid(0.4, 0.4, 0.4).density(4.0),
            );
        }
        let tuning = WheelTuning {
            suspension_stiffness: 60.0,
            suspension_damping: 6.0,
            suspension_compression: 4.0,
            ..WheelTuning::default()
        };
        let karts = (0..karts).map(|index| {
            let angle = -0.06 * (index / 2) as f32;
            let pose = ring_pose(angle, RADIUS + (index % 2) as f32 * 6.0 - 3.0, 1.0);
            let body = RigidBodyBuilder::dynamic().pose(pose).angular_damping(2.0).can_sleep(false);
            let (chassis, _) =
                world.insert(body, ColliderBuilder::cuboid(1.0, 0.25, 0.7).density(120.0));
            let mut vehicle = DynamicRayCastVehicleController::new(chassis);
            for [x, z] in [[0.9, 0.7], [0.9, -0.7], [-0.9, 0.7], [-0.9, -0.7]] {
                vehicle.add_wheel(
                    Vector::new(x, -0.1, z),
                    -Vector::Y,
                    Vector::Z,
                    0.3,
                    0.25,
                    &tuning,
                );
            }
            Kart { vehicle, angle, progress: angle, item: None, boost: 0, spin: 0, slow: 0 }
        });
        let karts = karts.collect();
        Race {
            frames: 0,
            random: seed,
            karts,
            boxes: [0; BOXES],
            shells: Vec::new(),
            sounds: Vec::new(),
            physics: Physics(world),
        }
    }

    /// The game drives for a player who is away.
    pub fn step(&mut self, inputs: &[Option<Pad>]) {
        self.frames += 1;
        self.sounds.clear();
        let pad = |(index, pad): (usize, &Option<Pad>)| {
            pad.unwrap_or_else(|| self.autopilot(index, index as f32 - 5.0))
        };
        let pads = Vec::from_iter(inputs.iter().enumerate().map(pad));
        (0..pads.len()).filter(|&it| pads[it].buttons & ITEM != 0).for_each(|it| self.use_item(it));
        let dt = self.physics.0.integration_parameters.dt;
        pads.iter().enumerate().for_each(|(index, pad)| self.drive(index, *pad, dt));
        self.physics.0.step();
        self.boxes = self.boxes.map(|it| it.saturating_sub(1));
        (0..pads.len()).for_each(|it| self.referee(it));
        self.move_shells();
    }

    pub fn body(&mut self, kart: usize) -> &mut RigidBody {
        &mut self.physics.0.bodies[self.karts[kart].vehicle.chassis]
    }

    fn draw(&mut self) -> u64 {
        self.random =
            self.random.wrapping_mul(6364136223846793005).wrapping_add(1442695040888963407);
        self.random >> 33
    }

    pub fn position(&self, kart: usize) -> Vector {
        self.physics.0.bodies[self.karts[kart].vehicle.chassis].translation()
    }

    /// How the game drives a kart. `lane` is in metres from the middle of the road.
    pub fn autopilot(&self, index: usize, lane: f32) -> Pad {
        let kart = &self.karts[index];
        let body = &self.physics.0.bodies[kart.vehicle.chassis];
        let goal = body.rotation().inverse()
            * (on_ring(kart.angle + 0.3, RADIUS + lane, 0.0) - body.translation());
        let turn = libm::atan2f(-goal.z, goal.x);
        let fire = kart.item.is_some() && (self.frames as usize + index * 7) % 90 < 4;
        Pad {
            steer: (turn * 200.0).clamp(-127.0, 127.0) as i8,
            throttle: (255.0 - turn.abs() * 150.0).max(90.0) as u8,
            buttons: (u8::from(fire) * ITEM) | (u8::from(turn.abs() > 0.7) * DRIFT),
        }
    }

    fn use_item(&mut self, index: usize) {
        let Some(item) = self.karts[index].item.take() else { return };
        self.sounds.push(Sound::Fire(index as u8));
        match item {
            Item::Boost => self.karts[index].boost = 60,
            Item::Shell => {
                let body = &self.physics.0.bodies[self.karts[index].vehicle.chassis];
                let ahead = *body.rotation() * Vector::X;
                let shell = RigidBodyBuilder::dynamic()
                    .translation(body.translation() + ahead * 2.0)
                    .linvel(ahead * 40.0);
                let (handle, _) = self
                    .physics
                    .0
                    .insert(shell, ColliderBuilder::ball(0.4).restitution(0.9).density(5.0));
                self.shells.push((handle, index as u8, 0));
            }
        }
    }

    fn drive(&mut self, index: usize, pad: Pad, dt: f32) {
        let (kart, world) = (&mut self.karts[index], &mut self.physics.0);
        let top = if kart.boost > 0 { 32.0 } else { 22.0 };
        let gear = if pad.buttons & REVERSE != 0 { -0.5 } else { 1.0 };
        let pulls = kart.spin == 0 && kart.vehicle.current_vehicle_speed < top;
        for (number, wheel) in kart.vehicle.wheels_mut().iter_mut().enumerate() {
            wheel.engine_force = if pulls { f32::from(pad.throttle) * 1.6 * gear } else { 0.0 };
            wheel.steering = if number < 2 { f32::from(pad.steer) / 127.0 * 0.35 } else { 0.0 };
            wheel.friction_slip = if number >= 2 && pad.buttons & DRIFT != 0 { 2.0 } else { 3.0 };
        }
        let filter = QueryFilter::exclude_dynamic();
        let dispatcher = world.narrow_phase.query_dispatcher();
        let queries = world.broad_phase.as_query_pipeline_mut(
            dispatcher,
            &mut world.bodies,
            &mut world.colliders,
            filter,
        );
        kart.vehicle.update_vehicle(dt, queries);
    }

    /// Laps, item boxes, and a rescue for a kart that is stuck.
    fn referee(&mut self, index: usize) {
        let at = self.position(index);
        if let Some(hit) = (0..BOXES)
            .find(|&it| self.boxes[it] == 0 && at.distance_squared(box_position(it)) < 6.0)
        {
            self.boxes[hit] = 90;
            let item = if self.draw().is_multiple_of(2) { Item::Boost } else { Item::Shell };
            self.karts[index].item.get_or_insert(item);
            self.sounds.push(Sound::Pickup(index as u8));
        }
        let kart = &mut self.karts[index];
        let angle = libm::atan2f(at.z, at.x);
        let gained = (angle - kart.angle + 3.0 * PI) % TAU - PI;
        (kart.angle, kart.progress) = (angle, kart.progress + gained);
        (kart.boost, kart.spin) = (kart.boost.saturating_sub(1), kart.spin.saturating_sub(1));
        kart.slow = if gained < 0.0003 { kart.slow + 1 } else { 0 };
        if kart.slow > 150 {
            kart.slow = 0;
            let body = &mut self.physics.0.bodies[kart.vehicle.chassis];
            body.set_position(ring_pose(angle, RADIUS, 2.0), true);
            body.set_linvel(Vector::ZERO, true);
            body.set_angvel(Vector::ZERO, true);
        }
    }

    fn move_shells(&mut self) {
        for (handle, owner, age) in std::mem::take(&mut self.shells) {
            let at = self.physics.0.bodies[handle].translation();
            let victim = (0..self.karts.len()).find(|&it| {
                it != usize::from(owner) && self.position(it).distance_squared(at) < 3.0
            });
            if let Some(victim) = victim {
                self.karts[victim].spin = 60;
                self.sounds.push(Sound::Hit(victim as u8));
            }
            if victim.is_some() || age > 180 {
                self.physics.0.remove_body(handle);
            } else {
                self.shells.push((handle, owner, age + 1));
            }
        }
    }
}
