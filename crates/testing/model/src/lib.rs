//! Models of two protocols, for [`stateright`] to check in every order. They share no code with the product.

pub mod moves;
pub mod volumes;
