//! Models of three protocols, for [`stateright`] to check in every order. They share no code with the product.

pub mod moves;
pub mod stripes;
pub mod volumes;
